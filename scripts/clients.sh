# What `cephfs` and `glusterfs` share. Each defines PACKAGES, start_servers and mount_client, and has
# every process write its pid file under $dir/run.

CLIENTS="0 1 2 3"

fail() {
    echo "$0: $*" >&2
    exit 1
}

free_port() {
    python3 -c 'import socket; print(socket.create_server(("127.0.0.1", 0)).getsockname()[1])'
}

wait_until() {
    deadline=$(($(date +%s) + 120))
    until "$@"; do
        [ "$(date +%s)" -lt "$deadline" ] || fail "gave up waiting for: $*"
        sleep 0.2
    done
}

# Runs the function $1 on each further argument, and fails if any of them does.
for_each_at_once() {
    step=$1 jobs='' status=0
    shift
    for each; do
        "$step" "$each" &
        jobs="$jobs $!"
    done
    for job in $jobs; do wait "$job" || status=1; done
    return $status
}

install() {
    missing=
    for need in $PACKAGES python3:python3; do
        command -v "${need%%:*}" >/dev/null || missing="$missing ${need#*:}"
    done
    [ -n "$missing" ] || return 0
    command -v apt-get >/dev/null || fail "please install what Debian calls:$missing"
    apt-get update -qq
    # shellcheck disable=SC2086 # one word for each package
    DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends $missing
}

# Whether process $1 is alive and was started for $dir. Its number may have been used again.
is_ours() {
    grep -qsF "$dir/" "/proc/$1/cmdline"
}

has_ended() {
    ! is_ours "$1"
}

# Kills the process that the file $1 names.
end_process() {
    pid=$(cat "$1" 2>/dev/null) || return 0
    if is_ours "$pid"; then kill -KILL "$pid" || true; fi
    wait_until has_ended "$pid"
    rm -f "$1"
}

is_mounted() {
    grep -qF " $dir/n$1 " /proc/mounts
}

start_client() {
    mkdir -p "$dir/n$1"
    mount_client "$1"
    wait_until is_mounted "$1"
    wait_until test -s "$dir/run/n$1.pid"
    timeout 120 ls "$dir/n$1"
}

# Lets a client end its session if it can, so that the servers need not wait for that to expire.
stop_client() {
    pid=$(cat "$dir/run/n$1.pid" 2>/dev/null) || pid=0
    if is_ours "$pid"; then kill -CONT "$pid" || true; fi
    if is_mounted "$1"; then umount --lazy --no-canonicalize "$dir/n$1"; fi
    for _ in $(seq 100); do
        is_ours "$pid" || break
        sleep 0.1
    done
    end_process "$dir/run/n$1.pid"
}

start() {
    mkdir "$dir/run" "$dir/log"
    start_servers
    # shellcheck disable=SC2086 # one word for each client
    for_each_at_once start_client $CLIENTS
}

stop() {
    # shellcheck disable=SC2086 # one word for each client
    for_each_at_once stop_client $CLIENTS
    find "$dir/run" -name '*.pid' 2>/dev/null | while read -r file; do end_process "$file"; done
}

explain_failed_start() {
    tail -n 20 "$dir/start.log" "$dir"/log/*.log >&2 || true
    stop
    fail "the file system did not start"
}

main() {
    [ "$(id -u)" = 0 ] || fail "this needs root"
    [ -c /dev/fuse ] || fail "this needs FUSE, and there is no /dev/fuse"
    dir=$(realpath "${2:-.}")
    case "${1:-}/$#" in
    install/1) install ;;
    start/2)
        [ -z "$(ls -A "$dir")" ] || fail "$dir is not empty"
        exec 3>&2
        trap 'explain_failed_start 2>&3' EXIT
        start </dev/null >"$dir/start.log" 2>&1 3>&-
        trap - EXIT
        ;;
    remount/3)
        stop_client "$3"
        start_client "$3" </dev/null >>"$dir/start.log" 2>&1
        ;;
    stop/2) stop ;;
    *) fail "usage: install | start DIR | remount DIR N | stop DIR" ;;
    esac
}
