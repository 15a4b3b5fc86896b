#!/bin/sh
# shellcheck shell=dash disable=SC1090,SC1091,SC2317 # The init script and the UCI file call these functions.
# Usage: openwrt_mock.sh VENTOD FUNCTION
# Calls FUNCTION of ./vento.init with mocks of OpenWrt's shell libraries. It reads the UCI file
# ./vento.config, and prints the calls to procd and the logger.

option_cb() { :; }
list_cb() { :; }
config() { :; }
option() {
  [ "$1" != enabled ] || uci_enabled=$2
  option_cb "$@"
}
list() { list_cb "$@"; }
config_load() { . "./$1.config"; }
config_get_bool() { export "$1=${uci_enabled:-$4}"; }

logger() { echo "logger $*"; }
procd_open_instance() { :; }
procd_close_instance() { :; }
procd_running() { :; }
procd_set_param() { echo "$*"; }
procd_send_signal() { echo "signal $*"; }
record_system_action() { echo "$1" >>system_actions; }
start() { start_service; }

. ./vento.init
export PROGRAM="$1" CONFIG_FILE=generated/ventod.toml CONFIGURE_SYSTEM=record_system_action
"$2"
