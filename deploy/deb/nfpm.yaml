# `make deb` builds this from the repository's root, with ARCH and VERSION set.
name: kettle
arch: ${ARCH}
version: ${VERSION}
version_schema: none
section: net
priority: optional
maintainer: The Kettle authors <kettle-swarm@users.noreply.github.com>
homepage: https://github.com/kettle-swarm/kettle
license: Apache-2.0
description: |-
  peer-to-peer network for model weights
  Kettle gets a model checkpoint from a remote hub onto every machine that wants
  it, crossing each site's link to the hub about once.
depends: [adduser, ca-certificates, "init-system-helpers (>= 1.52)"]
umask: 0o022
contents:
  - { src: "dist/kettle-linux-${ARCH}", dst: /usr/bin/kettle, expand: true }
  - { src: deploy/systemd/kettle.service, dst: /lib/systemd/system/kettle.service }
  - { src: deploy/deb/kettle.toml, dst: /etc/kettle/kettle.toml, type: config|noreplace }
  - { src: dist/completion.bash, dst: /usr/share/bash-completion/completions/kettle }
  - { src: dist/completion.zsh, dst: /usr/share/zsh/vendor-completions/_kettle }
  - { src: dist/completion.fish, dst: /usr/share/fish/vendor_completions.d/kettle.fish }
  - { src: docs, dst: /usr/share/doc/kettle, type: tree }
  - { src: deploy/prometheus/alerts.yml, dst: /usr/share/doc/kettle/examples/alerts.yml }
  - { src: deploy/profile.d/kettle.sh, dst: /usr/share/kettle/profile.d/kettle.sh }
  - { src: LICENSE, dst: /usr/share/doc/kettle/copyright }
scripts:
  postinstall: deploy/deb/postinst
  preremove: deploy/deb/prerm
  postremove: deploy/deb/postrm
