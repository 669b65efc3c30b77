# shellcheck shell=bash
# Functions shared by ./legate and the scripts in this directory.

repository_root=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
tool_directory=${XDG_CACHE_HOME:-$HOME/.cache}/legate
# shellcheck disable=SC2034  # Read by the scripts that source this file.
jvm_options=(--enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow)

exit_with_error() {
  echo "error: $*" >&2
  exit 1
}

has_command() {
  command -v "$1" >/dev/null
}

# Installs the conda-forge package $2 into the prefix $tool_directory/$1.
install_conda_package() {
  echo "Installing $2 from conda-forge into $tool_directory/$1" >&2
  micromamba create --quiet --yes --prefix "$tool_directory/$1" --channel conda-forge "$2" >&2
}

find_jdk() {
  local candidate default_jdk=
  if has_command javac; then
    default_jdk=$(readlink -f "$(command -v javac)")
  fi
  for candidate in "${JAVA_HOME:-}" "${default_jdk%/bin/javac}" /usr/lib/jvm/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home "$HOME"/.sdkman/candidates/java/* \
    "$tool_directory/jdk/lib/jvm"; do
    if [[ -x $candidate/bin/javac && -r $candidate/release &&
      $(<"$candidate/release") == *JAVA_VERSION=\"25[.\"]* ]]; then
      export JAVA_HOME=$candidate
      return 0
    fi
  done
  return 1
}

# Exports JAVA_HOME as a JDK 25, installing one if necessary.
require_jdk() {
  find_jdk && return
  has_command micromamba ||
    exit_with_error "JDK 25 not found. Install one, such as Eclipse Temurin 25, and set JAVA_HOME."
  install_conda_package jdk openjdk=25
  find_jdk || exit_with_error "no JDK 25 in $tool_directory/jdk after the installation"
}

require_maven() {
  PATH=$PATH:$tool_directory/maven/bin
  has_command mvn && return
  has_command micromamba || exit_with_error "mvn not found. Install Apache Maven 3.8 or later."
  install_conda_package maven maven
}

# The class of a deleted Protocol Buffers message would stay, and no longer compile.
delete_generated_sources() {
  rm -rf "$repository_root"/legate-*/target/{generated-sources,protobuf-maven-plugin}
}

# Builds the module $1 into $1/target/lib. The other arguments go to Maven.
build_module() {
  local module=$1
  local stamp=$repository_root/$module/target/build.stamp
  require_maven
  echo "Building $module..." >&2
  mkdir -p "${stamp%/*}"
  # Taken before the build, so that an edit during the build triggers another.
  touch "$stamp.pending"
  # Unlinked rather than overwritten, so that running JVMs keep their open jars.
  rm -rf "$repository_root/$module/target/lib"
  delete_generated_sources
  local output
  output=$(cd "$repository_root" && mvn --batch-mode --no-transfer-progress "${@:2}" package 2>&1) ||
    exit_with_error "the build of $module failed:"$'\n'"$output"
  cp "$repository_root/$module/target/$module"-*.jar "$repository_root/$module/target/lib/"
  mv "$stamp.pending" "$stamp"
}

# Builds the module $1 without linters and tests, unless no source changed since the last build.
build_if_stale() {
  local stamp=$repository_root/$1/target/build.stamp
  # Directories are compared too, which detects deleted files.
  if [[ ! -e $stamp || -n $(find "$repository_root"/{pom.xml,release/examples} "$repository_root"/legate-*/{pom.xml,src/main} \
    -newer "$stamp" -print -quit) ]]; then
    build_module "$1" --quiet -Dquick -Dmaven.test.skip --projects "$1" --also-make
  fi
}
