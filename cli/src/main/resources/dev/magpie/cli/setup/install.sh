#!/bin/sh
# Installs Magpie and this host's nodes, and starts those that do not run yet.
# A node that runs is left alone: restart such nodes yourself, one at a time.
#
#   ./install.sh ARCHIVE [--no-systemd]
#
# With --no-systemd it only puts the files in place, for the calling user.
set -eu
# --no-systemd needs no systemd and adds no user; there is no gain to measure. It is off, since
# nothing then starts, restarts or confines the nodes. Use it under another supervisor.
# journal/decisions/operations/deployment.md tells what the unit adds.
case "$#:${2-}" in
  1: | 2:--no-systemd) ;;
  *) echo "usage: $0 magpie-VERSION.tar.gz [--no-systemd]" >&2; exit 2 ;;
esac
here=$(cd "$(dirname "$0")" && pwd)
nodes="@NODES@"
umask 022

# put MODE FILE FOLDER: after a power cut, the folder has the old file or the whole new one.
put() {
  install -m "$1" "$2" "$3/.draft"
  sync "$3/.draft"
  mv -f "$3/.draft" "$3/${2##*/}"
}

# Returns once this folder and all that is in it are on the disk.
settle() {
  find "$1" ! -type l -exec sync {} +
}

# Each archive gets a folder of its own, so that a running node keeps its files.
sum=$(cksum <"$1")
release=@INSTALL_DIR@/release-${sum%% *}
if [ ! -d "$release" ]; then
  rm -rf "$release.new"
  mkdir -p "$release.new"
  tar -xzf "$1" -C "$release.new" --strip-components=1 --no-same-owner
  settle "$release.new"
  mv "$release.new" "$release"
fi
"$release/bin/magpie" --version
ln -sfn "$release" @INSTALL_DIR@/current
sync @INSTALL_DIR@

# The group may read the node's key only if that group is to be magpie.
if [ $# -eq 1 ]; then mode=640; else mode=600; fi
for node in $nodes; do
  install -d -m 750 "@CONFIG_DIR@/$node"
  install -d -m 700 "@DATA_DIR@/$node"
  # The node keeps two notes that outlast its data folder, and may not make files beside that.
  touch "@DATA_DIR@/$node.retired"
  for file in "$here/$node"/*; do put $mode "$file" "@CONFIG_DIR@/$node"; done
  sync "@CONFIG_DIR@/$node" @CONFIG_DIR@ @DATA_DIR@
done
[ $# -eq 1 ] || exit 0

id magpie >/dev/null 2>&1 ||
  useradd --system --user-group --no-create-home --shell /usr/sbin/nologin magpie
for node in $nodes; do
  chown -R root:magpie "@CONFIG_DIR@/$node"
  chown magpie:magpie "@DATA_DIR@/$node" "@DATA_DIR@/$node.retired"
  settle "@CONFIG_DIR@/$node"
  sync "@DATA_DIR@/$node" "@DATA_DIR@/$node.retired"
  put 644 "$here/$node/magpie-$node.service" /etc/systemd/system
done
systemctl daemon-reload
for node in $nodes; do
  systemctl enable --now "magpie-$node.service"
done
settle /etc/systemd/system
