#!/usr/bin/env bash
# Unpacks libraft from Debian 12's backports into FOLDER/usr. Debian 12's own 0.15 is unsafe.
# It needs no root, and leaves the system's package sources and lists alone.
set -euo pipefail
folder=$(realpath -m "${1:?usage: $0 FOLDER}")

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"
mkdir -p lists/partial cache

# shellcheck disable=SC2016  # apt expands this.
mirror=$(apt-get indextargets --no-release-info --format '$(REPO_URI)' \
  'Identifier: Packages' 'Release: bookworm' 'Component: main' | sed -n 1p)
if [[ -z $mirror ]]; then
  echo "apt has no source for Debian's bookworm main, so libraft cannot be fetched." >&2
  exit 1
fi
keyring=/usr/share/keyrings/debian-archive-keyring.gpg
echo "deb [signed-by=$keyring] $mirror bookworm-backports main" >sources.list

echo "Unpacking libraft into $folder"
apt=(apt-get -qq -o "Dir::Etc::sourcelist=$work/sources.list" -o Dir::Etc::sourceparts=-
  -o "Dir::State::lists=$work/lists" -o "Dir::Cache=$work/cache" -o "APT::Sandbox::User=$(id -un)")
if ! { "${apt[@]}" update && "${apt[@]}" download 'libraft-dev=0.22.1-*'; }; then
  echo "Debian's backports gave no libraft 0.22.1: build it as docs/install.md says." >&2
  exit 1
fi
mkdir -p "$folder"
dpkg -x libraft-dev_*.deb "$folder"
