#!/usr/bin/env bash
# Installs whatever Debian 12 lacks to build, test, lint or fuzz Sluice. The last two include test.
set -euo pipefail
cd "$(dirname "$0")/.."

case ${1:-} in
  build) levels='build' ;;
  test) levels='build|test' ;;
  lint) levels='build|test|lint' ;;
  fuzz) levels='build|test|fuzz' ;;
  *) echo "usage: $0 build|test|lint|fuzz" >&2 && exit 2 ;;
esac

if ! grep -qsx VERSION_CODENAME=bookworm /etc/os-release; then
  echo "This is not Debian 12, so nothing is installed: see scripts/packages.txt." >&2
  exit 0
fi

install_packages() {
  local missing=() package sudo=()
  while read -r package; do
    [[ $(dpkg-query -Wf '${db:Status-Status}' "$package" 2>&1) == installed* ]] || missing+=("$package")
  done < <(sed -En "s/^($levels) //p" scripts/packages.txt | xargs -n 1)
  ((${#missing[@]} > 0)) || return 0

  echo "Installing ${missing[*]}"
  ((EUID == 0)) || sudo=(sudo)
  local apt=("${sudo[@]}" env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=300)
  "${apt[@]}" update
  "${apt[@]}" install -y --no-install-recommends "${missing[@]}"
}

has_libraft() {
  printf '#include <raft.h>\n#if RAFT_VERSION_NUMBER != 2201\n#error\n#endif\n' |
    cc -E -I build/deps/usr/include - >/dev/null 2>&1
}

# Debian 12 has no ruff.
install_ruff() {
  if command -v ruff >/dev/null || [[ -x build/deps/ruff/bin/ruff ]]; then return; fi
  if ! command -v micromamba >/dev/null; then
    echo "Linting needs ruff on the PATH, or micromamba to install it." >&2
    exit 1
  fi
  micromamba create -q -y -p "$PWD/build/deps/ruff" -c conda-forge 'ruff=0.16'
}

# Debian 12 has no ADIOS2. Without it, its plugin is not tested.
install_adios2() {
  if [[ -x build/deps/adios2/bin/mpiexec ]] || ! command -v micromamba >/dev/null; then return; fi
  micromamba create -q -y -p "$PWD/build/deps/adios2" -c conda-forge 'libadios2=2.12.*=mpi_openmpi*' openmpi
}

# The same release, for a model in Python. Its Python must not be found by the plugin's build.
install_adios2_python() {
  if [[ -x build/deps/adios2-python/bin/python ]] || ! command -v micromamba >/dev/null; then return; fi
  micromamba create -q -y -p "$PWD/build/deps/adios2-python" -c conda-forge \
    'adios2=2.12.*=mpi_openmpi*' mpi4py openmpi
}

# Debian 12 has netCDF 4.9. Without this, the layer is tested only on that.
install_netcdf() {
  if [[ -x build/deps/netcdf/bin/python ]] || ! command -v micromamba >/dev/null; then return; fi
  micromamba create -q -y -p "$PWD/build/deps/netcdf" -c conda-forge 'libnetcdf=4.10.*=nompi*' netcdf4 xarray
}

# Debian 12 has PnetCDF only for Open MPI.
install_mpich() {
  if [[ -x build/deps/mpich/bin/mpiexec ]] || ! command -v micromamba >/dev/null; then return; fi
  micromamba create -q -y -p "$PWD/build/deps/mpich" -c conda-forge 'libpnetcdf=*=mpi_mpich*' 'mpich=4.*'
}

# Debian 12 has Zarr 2. Without this, archives are read only by that.
install_zarr3() {
  if [[ -x build/deps/zarr3/bin/python ]] || ! command -v micromamba >/dev/null; then return; fi
  micromamba create -q -y -p "$PWD/build/deps/zarr3" -c conda-forge python=3.12 zarr=3 xarray cftime
}

# Later releases of gfortran than Debian 12's pass arrays in other ways.
install_gfortran() {
  if [[ -x build/deps/gfortran/bin/gfortran ]] || ! command -v micromamba >/dev/null; then return; fi
  micromamba create -q -y -p "$PWD/build/deps/gfortran" -c conda-forge gfortran=16
}

# Debian 12 has PyTorch 1 and no ml_dtypes. This Python is of its version, so it loads the same build.
install_torch() {
  if [[ -x build/deps/torch/bin/python ]] || ! command -v micromamba >/dev/null; then return; fi
  micromamba create -q -y -p "$PWD/build/deps/torch" -c conda-forge \
    python=3.11 'pytorch=2.*=cpu_generic*' ml_dtypes pytest xarray cftime
}

install_packages
has_libraft || scripts/fetch-libraft.sh build/deps
if [[ $1 == test || $1 == lint ]]; then
  install_adios2
  install_adios2_python
  install_netcdf
  install_mpich
  install_zarr3
  install_gfortran
  install_torch
fi
if [[ $1 == lint ]]; then install_ruff; fi
