# shellcheck shell=bash
# Sourced by bin/legate, and by ./legate in a checkout.

# Sets jvm_options for a node, from the argument file $1 and the directory of jars $2.
set_node_options() {
  local fingerprint
  jvm_options=("@$1")
  # NodeRuntime.java computes the same name. Without GNU coreutils, a node starts without the cache.
  fingerprint=$({ cd "$2" && stat -Lc '%n %s %Y' -- *.jar | LC_ALL=C sort | sha256sum; } 2>/dev/null) || return 0
  local cache=$2/node-${fingerprint:0:16}.aot
  [[ ! -e $cache ]] || jvm_options+=("-XX:AOTCache=$cache")
}
