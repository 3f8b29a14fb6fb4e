# Shortcuts over CMake. Each first installs what Debian 12 lacks, through sudo if need be.
#
#   make             build/bin/sluice, the libraries and the examples
#   make demo        a verified hand-off through one node's death
#   make tidewater   the example: a Fortran/MPI ocean model feeding Python analysis
#   make test        all tests; test-asan and test-tsan run the C++ ones under sanitizers
#   make compile     only builds the tests; so do compile-asan and compile-tsan
#   make releases    the earlier releases that tests run, into ~/.cache/sluice
#   make fuzz        each parser under libFuzzer, for FUZZ_SECONDS; FUZZ_TARGETS picks some
#   make lint        clang-format, clang-tidy, ruff, mypy and shellcheck
#   make install     into PREFIX
#   make portable    a tarball and a wheel for glibc 2.28 and later, and for PYTHON_VERSION

PREFIX ?= /usr/local
CMAKE_FLAGS ?=
FUZZ_SECONDS ?= 60
# A test may run a whole cluster, though that sleeps for most of the time.
TEST_JOBS ?= $(shell echo $$((($$(nproc) * 3 + 1) / 4)))

# $(call configure,set-up level,folder,options)
define configure
@scripts/set-up.sh $(1)
cmake -S . -B $(2) -G Ninja --log-level=WARNING $(3) $(CMAKE_FLAGS)
endef

# $(call compile_tests,folder,options)
define compile_tests
$(call configure,test,$(1),-DBUILD_TESTING=ON $(2))
cmake --build $(1) -- -k 0
endef

# Simulated tests take twelve times as long under AddressSanitizer. So only the plain build runs
# their later seeds, and those of many nodes or long times.
LATER_SEEDS = ^(Seeds|Shard)/.*/([2-9]|[0-9][0-9]+)$$
LARGE_SIMULATIONS = ^(Seeds/LargeFeed|VanishedMachine|ABreak|Relays)[.]|^VoterCalls[.]N|^Promise[.]ElseItMust

# $(call run_tests,folder)
run_tests = ctest --test-dir $(1) -j $(TEST_JOBS) --output-on-failure --no-tests=error --output-junit junit.xml

.PHONY: all demo tidewater compile compile-asan compile-tsan test test-asan test-tsan fuzz lint \
  releases install portable clean
.NOTPARALLEL:

all:
	$(call configure,build,build,-DBUILD_TESTING=OFF)
	cmake --build build

build/build.ninja:
	$(call configure,build,build,-DBUILD_TESTING=OFF)

demo: build/build.ninja
	cmake --build build --target sluice
	build/bin/sluice bench bench/workloads/demo.json

tidewater:
	$(call configure,test,build,-DBUILD_TESTING=OFF)
	cmake --build build
	examples/tidewater/run.sh

compile:
	$(call compile_tests,build)

compile-asan:
	$(call compile_tests,build-asan,-DSLUICE_SANITIZER=address)

compile-tsan:
	$(call compile_tests,build-tsan,-DSLUICE_SANITIZER=thread)

releases:
	@scripts/set-up.sh build
	scripts/build-release.sh

test: compile releases
	$(call run_tests,build)

test-asan: compile-asan
	$(call run_tests,build-asan) -E '$(LATER_SEEDS)|$(LARGE_SIMULATIONS)'

test-tsan: compile-tsan
	$(call run_tests,build-tsan)

FUZZ_OPTIONS = -DCMAKE_C_COMPILER=clang-22 -DCMAKE_CXX_COMPILER=clang++-22 \
  -DCMAKE_Fortran_COMPILER=NOTFOUND -DSLUICE_SANITIZER=address -DCMAKE_CXX_FLAGS=-fsanitize=fuzzer-no-link

fuzz:
	$(call configure,fuzz,build-fuzz,-DBUILD_TESTING=ON $(FUZZ_OPTIONS))
	cmake --build build-fuzz --target sluice_fuzz
	scripts/fuzz.sh build-fuzz $(FUZZ_SECONDS) $(FUZZ_TARGETS)

lint:
	$(call configure,lint,build-lint,-DBUILD_TESTING=ON -DSLUICE_UNITY=OFF)
	scripts/lint.sh build-lint

install: all
	cmake --install build --prefix "$(PREFIX)"

portable:
	@scripts/set-up.sh build
	scripts/portable.sh

clean:
	rm -rf build build-asan build-tsan build-lint build-fuzz build-portable
