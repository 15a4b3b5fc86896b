#!/bin/sh
# shellcheck shell=dash disable=SC1090,SC2317 # The script under test calls these functions.
# Usage: uci_mock.sh SCRIPT ARGUMENT
# Runs SCRIPT with a mock of uci, which keeps each key in a file under ./uci. Prints commits and reloads.

STAGING_DIRECTORY=staged

uci() {
  while [ "${1#-}" != "$1" ]; do shift; done
  echo "$*" >>uci_calls
  case "$1" in
    get) cat "uci/$2" 2>/dev/null ;;
    set) echo "${2#*=}" >"uci/${2%%=*}" ;;
    add_list) printf '%s\n' "$(uci get "${2%%=*}") ${2#*=}" | xargs >uci/list && mv uci/list "uci/${2%%=*}" ;;
    del_list) xargs -n 1 <"uci/${2%%=*}" | grep -vxF "${2#*=}" | xargs >uci/list && mv uci/list "uci/${2%%=*}" ;;
    delete) find uci \( -name "$2" -o -name "$2.*" \) -exec rm {} \; ;;
    show) grep -r '' uci | sed -n "s|^uci/\($2\.[^:]*\):|\1=|p" | sort ;;
    commit) echo "commit $2" && rm -f "$STAGING_DIRECTORY/$2" ;;
    *) exit 1 ;;
  esac
}
reload_config() { echo reload_config; }

script=$1
shift
. "$script"
