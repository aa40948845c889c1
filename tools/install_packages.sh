#!/usr/bin/env bash
# Installs what is missing from the named sections of packages.txt, and touches nothing otherwise.
#
#     tools/install_packages.sh build test
set -euo pipefail

policy=/usr/sbin/policy-rc.d

packages_in() {
  awk -v wanted=" $* " '
    /^\[/ { on = index(wanted, " " substr($1, 2, length($1) - 2) " "); next }
    on && !/^#/' "$(dirname "$0")/packages.txt"
}

is_installed() {
  [[ $(dpkg-query --show --showformat='${db:Status-Status}\n' "$1" 2>/dev/null) =~ ^installed ]]
}

as_root() {
  if ((EUID == 0)); then "$@"; else sudo "$@"; fi
}

apt_get() {
  as_root env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=600 "$@"
}

# Debian starts a server as soon as it is installed, on its usual port and open to all, and again at
# each boot. We run our own copies. A machine that already has a policy on this keeps it.
hold_services_back() {
  [[ -e $policy ]] && return
  trap 'as_root rm -f "$policy"' EXIT
  printf '#!/bin/sh\nexit 101\n' | as_root tee "$policy" >/dev/null
  as_root chmod +x "$policy"
}

server_units() {
  compgen -G '/lib/systemd/system/*' | grep -E '/(etcd|nats-server|ceph[^@]*|munge|slurm[a-z]*)\.(service|target)$' || true
}

disable_units_other_than() {
  command -v systemctl >/dev/null || return 0
  for unit in $(server_units); do
    [[ $1 == *"$unit"* ]] || as_root systemctl --quiet disable "${unit##*/}" || true
  done
}

if ! command -v dpkg-query >/dev/null; then
  echo "This is not Debian, so install the likes of tools/packages.txt yourself." >&2
  exit 0
fi

missing=()
for package in $(packages_in "$@"); do
  is_installed "$package" || missing+=("$package")
done
((${#missing[@]} > 0)) || exit 0

echo "Installing ${missing[*]}" >&2
units_before=$(server_units)
hold_services_back
apt_get update || echo "Some package lists are out of date; trying with those at hand." >&2
apt_get install --yes --no-install-recommends "${missing[@]}" >&2
disable_units_other_than "$units_before"
