# Shared by the scripts. Source it from bash; it moves to the root of the checkout.
# shellcheck shell=bash
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

say() { printf '\n== %s\n' "$*" >&2; }

as_root() {
  if ((EUID == 0)); then "$@"; else sudo "$@"; fi
}

apt_update() {
  [[ -n ${apt_updated:-} ]] || as_root apt-get update -qq
  apt_updated=yes
}

# Installs the missing ones of the Debian packages that the given files list, one to a line.
# "a | b" is for a package whose name differs between releases.
install_packages() {
  local package names missing=()
  while read -r package; do
    IFS=' |' read -ra names <<<"$package"
    [[ $'\n'$(dpkg-query -W -f '${db:Status-Status}\n' "${names[@]}" 2>/dev/null) == *$'\n'installed* ]] ||
      missing+=("$package")
  done < <(sed -e 's/#.*//' -e '/^\s*$/d' "$@")
  ((${#missing[@]})) || return 0
  say "Installing ${missing[*]}"
  apt_update
  as_root env DEBIAN_FRONTEND=noninteractive \
    apt-get -o DPkg::Lock::Timeout=300 satisfy -y -qq --no-install-recommends "${missing[@]}" >&2
}

# unpack_server PACKAGE PROGRAM
# Puts a Debian package's program in build/libexec. Installing it would start a system-wide service.
unpack_server() {
  local name=${2##*/} scratch
  [[ ! -x build/libexec/$name ]] || return 0
  say "Unpacking $1"
  scratch=$(mktemp -d)
  chmod 777 "$scratch" # apt downloads as the user _apt.
  (cd "$scratch" && apt-get download -qq "$1" 2>/dev/null) || {
    apt_update
    (cd "$scratch" && apt-get download -qq "$1")
  }
  dpkg-deb -x "$scratch"/*.deb "$scratch/root"
  install -D -m 644 "$scratch/root/usr/share/doc/$1/copyright" "build/licenses/$name"
  install -D -t build/libexec "$scratch/root$2"
  rm -rf "$scratch"
}

# Before 3.5.28, etcd can read stale data after a pause. 3.6 is not meant to open the data of 3.4.
ETCD_VERSION=3.5.37
ETCD_NEEDS_GO=1.26
PATH+=:/usr/local/go/bin # Where Go installs itself. sudo leaves it out.

has_go_for_etcd() {
  local version
  version=$(go env GOVERSION 2>/dev/null) && dpkg --compare-versions "${version#go}" ge $ETCD_NEEDS_GO
}

# Compiles etcd into build/libexec. Its licence file covers every module that is compiled in.
build_etcd() {
  [[ $(build/libexec/etcd --version 2>/dev/null) != *"Version: $ETCD_VERSION"* ]] || return 0
  say "Building etcd $ETCD_VERSION"
  local module=go.etcd.io/etcd/server/v3 scratch name folder
  scratch=$(mktemp -d)
  (
    cd "$scratch"
    export CGO_ENABLED=0
    { go mod init etcd && go get "$module@v$ETCD_VERSION"; } 2>log || { cat log >&2 && false; }
    go build -trimpath -buildvcs=false -ldflags=-s -o etcd $module
    go list -deps -f '{{with .Module}}{{.Path}} {{.Dir}}{{end}}' $module | sort -u |
      cat - <(echo "go $(go env GOROOT)") | while read -r name folder; do
      printf '\n==== %s\n\n' "$name"
      find "$folder/" -maxdepth 1 -type f \( -name 'LICEN[CS]E*' -o -name 'NOTICE*' \) -exec cat {} +
    done >licenses
  )
  install -D -m 644 "$scratch/licenses" build/licenses/etcd
  install -D -t build/libexec "$scratch/etcd"
  rm -rf "$scratch"
}

# Puts the servers that control nodes run, etcd and NATS, in build/libexec.
provide_servers() {
  unpack_server nats-server /usr/sbin/nats-server
  if has_go_for_etcd; then
    build_etcd
  elif [[ ! -x build/libexec/etcd ]]; then
    say "Taking this system's etcd. With Go $ETCD_NEEDS_GO or newer, it would be $ETCD_VERSION"
    unpack_server etcd-server /usr/bin/etcd
  fi
}

# One job a core, and one for each 2 GB of free memory, which the largest files need to compile.
# That memory is shared among $builds_at_once.
job_count() {
  local cores fit
  cores=$(nproc)
  fit=$(($(awk '/^MemAvailable/ { print $2 }' /proc/meminfo) / 2000000 / ${builds_at_once:-1}))
  echo "${CMAKE_BUILD_PARALLEL_LEVEL:-$((fit < 1 ? 1 : fit < cores ? fit : cores))}"
}

# configure FOLDER [CMAKE_OPTION...]
# A folder that has these options is left alone, since tests may be running from it.
configure() {
  local folder=$1
  shift
  [[ -f $folder/build.ninja && $(cat "$folder/options" 2>/dev/null) == "with $*" ]] && return
  cmake -S . -B "$folder" -G Ninja --log-level=WARNING "$@" >&2
  echo "with $*" >"$folder/options"
}

# compile FOLDER [TARGET...]
# It locks the folder, which several of CI's stages use at once.
compile() {
  local folder=$1
  shift
  flock "$folder" cmake --build "$folder" -j "$(job_count)" --target "${@:-all}" -- -k 20 >&2
}

# Makes build/venv hold what scripts/requirements.txt lists.
make_venv() {
  cmp -s scripts/requirements.txt build/venv/requirements.txt && return
  say "Installing Python packages in build/venv"
  /usr/bin/python3 -m venv build/venv
  build/venv/bin/pip install --quiet --disable-pip-version-check -r scripts/requirements.txt >&2
  cp scripts/requirements.txt build/venv/requirements.txt
}

# Puts EPICS base in build/epics, for its IOC, which Debian 12 lacks.
install_epics() {
  [[ ! -d build/epics/epics/bin ]] || return 0
  if ! command -v micromamba >/dev/null; then
    say "The EPICS tests will be skipped, because they need micromamba to install an IOC"
    return 0
  fi
  say "Installing EPICS base in build/epics"
  micromamba create --yes --quiet --prefix "$PWD/build/epics" --channel conda-forge \
    --override-channels epics-base=7.0.9 >&2
}

BITSHUFFLE=build/bitshuffle/hdf5plugin/plugins/libh5bshuf.so

# Builds the pipeline that the benchmarks compare Trainline with.
build_peer() {
  install_packages scripts/packages.txt
  make_venv
  configure build -DCMAKE_BUILD_TYPE=Release
  compile build peer_node

  # Binary packages of bitshuffle stop at SSE2. Built from source, it uses all that this CPU has.
  [[ ! -f $BITSHUFFLE ]] || return 0
  say "Building bitshuffle for this CPU"
  HDF5PLUGIN_NATIVE=True HDF5PLUGIN_OPENMP=False \
    HDF5PLUGIN_STRIP=blosc,blosc2,bzip2,fcidecomp,htj2k,lz4,sperr,sz,sz3,zfp,zstd \
    build/venv/bin/pip install --quiet --disable-pip-version-check --no-cache-dir --no-deps \
    --no-binary hdf5plugin --target build/bitshuffle hdf5plugin==7.1.0 >&2
}

# A check is timed if it runs on the real clock, and so can fail on a busy machine. A script does all
# its checks, unless TRAINLINE_PART is `timed` or `untimed`.
does_timed_part() { [[ ${TRAINLINE_PART:-} != untimed ]]; }

# run_ctest FOLDER [CTEST_OPTION...]
run_ctest() {
  local part=()
  case ${TRAINLINE_PART:-} in
    untimed) part=(--label-regex untimed) ;;
    timed) part=(--label-exclude untimed) ;;
  esac
  ctest --test-dir "$1" -j "${CTEST_PARALLEL_LEVEL:-$(nproc)}" --output-on-failure \
    --no-tests=error --timeout 1200 "${part[@]}" "${@:2}" | note_failures
}

# Copies CTest's output, and adds the time of each failed test as scripts/stalls reads it.
note_failures() {
  local line failure='Test +#[0-9]+: (.*[^ .]) [. ]*\*\*\*(.*[^ ]) +([0-9]+)\.[0-9]+ sec$'
  while IFS= read -r line; do
    printf '%s\n' "$line"
    [[ $line =~ $failure && ${BASH_REMATCH[2]} != Skipped ]] || continue
    echo "FAILURE ${BASH_REMATCH[1]} [from $((EPOCHSECONDS - BASH_REMATCH[3] - 1)) to $EPOCHSECONDS]"
  done
}

# run_pytest FOLDER [PYTEST_OPTION...]
# Most tests run a small hall, which mostly waits for the beam and averages under a core. Those that
# are marked `alone` follow, one at a time.
run_pytest() {
  local pytest=(build/venv/bin/python -m pytest -ra --timeout 1200) together=0 alone=0
  "${pytest[@]}" -m "not alone" -n "$(($(nproc) * 9 / 16 + 1))" --dist worksteal "$@" || together=$?
  "${pytest[@]}" -m alone "$@" -n 1 || alone=$?
  [[ $together:$alone =~ ^(0:0|0:5|5:0)$ ]] # With 5, pytest says that it selected no test.
}
