# shellcheck shell=bash
# Functions shared by the scripts in this directory. The caller sets $root.

# Succeeds if $1 is the home directory of JDK 25 or newer.
is_supported_jdk() {
  local line
  [[ -x $1/bin/java && -r $1/release ]] || return 1
  while read -r line; do
    if [[ $line =~ ^JAVA_VERSION=\"([0-9]+) ]]; then
      ((BASH_REMATCH[1] >= 25))
      return
    fi
  done <"$1/release"
  return 1
}

# Exports JAVA_HOME, or exits with installation instructions.
select_jdk() {
  local candidate default_java
  is_supported_jdk "${JAVA_HOME:-}" && return
  default_java=$(readlink -f "$(command -v java)" 2>/dev/null || true)
  for candidate in "${default_java%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    ~/.sdkman/candidates/java/* ~/.jdks/* {,~}/Library/Java/JavaVirtualMachines/*/Contents/Home \
    /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home; do
    if is_supported_jdk "$candidate"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  cat >&2 <<'MESSAGE'
error: bordermine requires JDK 25, and none was found. Install one, or set JAVA_HOME to it:
  Debian 13, Ubuntu:  sudo apt install openjdk-25-jdk-headless
  Fedora:             sudo dnf install java-25-openjdk-devel
  macOS:              brew install --cask temurin@25
  other systems:      https://adoptium.net/temurin/releases/?version=25
MESSAGE
  exit 1
}

# Exports a UTF-8 locale in place of C, POSIX or one that is not installed. In those, the JVM decodes
# arguments and file names as ASCII.
select_locale() {
  case $(locale charmap 2>&1) in
    *ANSI_X3.4* | *ASCII* | *locale:*) export LC_ALL=C.UTF-8 ;;
  esac
}

# Runs Maven in the checkout.
run_maven() {
  if ! command -v mvn >/dev/null; then
    echo "error: building bordermine requires Maven 3.8 or newer (package 'maven')" >&2
    return 1
  fi
  (
    cd "${root:?}" || exit
    # The protobuf plugin would keep the classes of deleted messages.
    for proto in */src/main/proto/*.proto; do
      if [[ $proto -nt ${proto%%/*}/target/generated-sources ]]; then
        rm -rf "${proto%%/*}"/target/{generated-sources,protobuf-maven-plugin}
      fi
    done
    MAVEN_OPTS="--enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
-XX:TieredStopAtLevel=1 ${MAVEN_OPTS:-}" mvn --batch-mode --no-transfer-progress "$@"
  )
}

# Succeeds if no source is newer than the last build. Directories reveal deleted files.
is_build_current() {
  local stamp=$root/target/current/stamp
  [[ -e $stamp ]] || return 1
  [[ -z $(find "$root/pom.xml" "$root"/*/pom.xml "$root"/*/src/main "$root/console" \
    -name node_modules -prune -o -newer "$stamp" -print -quit 2>/dev/null) ]]
}

# Makes target/current a build of the current sources, unless it is one.
update_build() {
  is_build_current || create_build --projects cli --also-make -Dmaven.test.skip package
}

# Runs Maven with the arguments, which must package cli, and makes the result target/current. Each
# build has its own directory, because overwriting the jars of a running process would crash it.
create_build() {
  mkdir -p "$root/target/builds"
  (
    if command -v flock >/dev/null; then flock 9; fi
    is_build_current && exit
    echo "Building bordermine..." >&2
    build=$(mktemp -d "$root/target/builds/XXXXXX")
    chmod 755 "$build"
    touch "$build/stamp"
    rm -rf "$root/cli/target/lib"
    if ! run_maven --threads 1C "$@" >"$build/maven.log" 2>&1; then
      grep -v '^\[INFO\]' "$build/maven.log" >&2 || true
      rm -rf "$build"
      exit 1
    fi
    cp "$root/cli/target/bordermine.jar" "$build"
    mv "$root/cli/target/lib" "$build"
    ln -sfn "builds/${build##*/}" "$root/target/current"
    delete_unused_builds "$build"
  ) 9>"$root/target/build.lock"
}

# Deletes every build that is neither $1 nor named on the command line of a process.
delete_unused_builds() {
  local directory command_lines
  command_lines=$(ps -A -ww -o args= 2>/dev/null) || return 0
  for directory in "$root"/target/builds/*; do
    [[ $directory == "$1" || $command_lines == *"$directory"* ]] || rm -rf "$directory"
  done
}

# Succeeds if the cache $1 has the modification time of $jar. JDK 25.0.3 does not notice that a jar
# has changed, and would run the old classes of an AOT cache.
is_cache_current() {
  [[ -e $1 && ! $1 -nt ${jar:?} && ! $1 -ot $jar ]]
}

# Creates the cache $1 with the JVM option named $2 and a training run with the other arguments. The
# temporary directory is a lock, and after a failure it keeps the log and prevents further attempts.
# Cached adapters would tie the AOT cache to one processor model.
create_cache() {
  local directory=$1.tmp
  mkdir "$directory" 2>/dev/null &&
    "$JAVA_HOME/bin/java" "${options[@]}" -XX:+UseSerialGC \
      -XX:+IgnoreUnrecognizedVMOptions -XX:+UnlockDiagnosticVMOptions -XX:-AOTAdapterCaching \
      "-XX:$2=$directory/new" -cp "$jar" "${@:3}" "$directory" </dev/null &>"$directory/log" &&
    touch -c -r "$jar" "$directory/new" && mv -f "$directory/new" "$1" && rm -rf "$directory"
}

# Appends the Vector API to $options. The JVM's warning about an incubator module cannot be
# disabled, so only the commands that use the SIMD kernel call this.
add_vector_module() {
  options+=(--add-modules=jdk.incubator.vector)
}

# Appends to $options the JVM options that suit the arguments of `mine`, and may change
# $cache_option. Compiling takes much of a short run; see journal/decisions/mine-command.md.
add_mine_options() {
  local argument previous='' byte_count=0 small_input_bytes=$((100 << 20))
  for argument in "$@"; do
    if [[ $previous == -o || $previous == --output ]]; then
      :
    elif [[ $argument == - || -p $argument ]]; then
      byte_count=$small_input_bytes
    elif [[ -f $argument && -r $argument ]]; then
      case $argument in
        *.gz | *.parquet) byte_count=$((byte_count + 4 * $(wc -c <"$argument"))) ;;
        *) byte_count=$((byte_count + $(wc -c <"$argument"))) ;;
      esac
    fi
    previous=$argument
  done
  options+=(-XX:InlineSmallCode=600)
  if ((byte_count < small_input_bytes)); then
    # shellcheck disable=SC2034 # The launcher reads it.
    cache_option=-XX:AOTCache=${mine_cache:?}
  else
    add_vector_module
    options+=(-XX:CompileCommand=quiet
      '-XX:CompileCommand=CompileThresholdScaling,*.VectorPrimitives::*,0.002')
  fi
}
