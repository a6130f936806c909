# `make release` builds .deb and .rpm packages from this, from the repository's root, with ARCH and VERSION set.
name: kettle
arch: ${ARCH}
version: ${VERSION}
section: net
priority: optional
maintainer: The Kettle authors <kettle-swarm@users.noreply.github.com>
homepage: https://github.com/kettle-swarm/kettle
license: Apache-2.0
description: |-
  peer-to-peer network for model weights
  Kettle gets a model checkpoint from a remote hub onto every machine that wants
  it, crossing each site's link to the hub about once.
umask: 0o022
contents:
  - { src: "dist/kettle-linux-${ARCH}", dst: /usr/bin/kettle, expand: true }
  - { src: deploy/systemd/kettle.service, dst: /lib/systemd/system/kettle.service, packager: deb }
  - { src: deploy/systemd/kettle.service, dst: /usr/lib/systemd/system/kettle.service, packager: rpm }
  - { src: deploy/systemd/kettle.socket, dst: /lib/systemd/system/kettle.socket, packager: deb }
  - { src: deploy/systemd/kettle.socket, dst: /usr/lib/systemd/system/kettle.socket, packager: rpm }
  # dpkg stops to ask about a conffile that both the operator and the package have changed, so postinst copies this one.
  - { src: deploy/systemd/kettle.toml, dst: /usr/share/kettle/kettle.toml }
  - { dst: /etc/kettle, type: dir, file_info: { mode: 0o755 } }
  - { src: deploy/systemd/kettle.toml, dst: /etc/kettle/kettle.toml, type: config|noreplace, packager: rpm }
  - { src: dist/completion.bash, dst: /usr/share/bash-completion/completions/kettle }
  - { src: dist/completion.zsh, dst: /usr/share/zsh/vendor-completions/_kettle, packager: deb }
  - { src: dist/completion.zsh, dst: /usr/share/zsh/site-functions/_kettle, packager: rpm }
  - { src: dist/completion.fish, dst: /usr/share/fish/vendor_completions.d/kettle.fish }
  - { src: docs, dst: /usr/share/doc/kettle/docs, type: tree }
  - { src: CHANGELOG.md, dst: /usr/share/doc/kettle/CHANGELOG.md }
  - { src: deploy/prometheus/alerts.yml, dst: /usr/share/doc/kettle/examples/alerts.yml }
  - { src: deploy/profile.d/kettle.sh, dst: /usr/share/kettle/profile.d/kettle.sh }
  - { src: LICENSE, dst: /usr/share/doc/kettle/copyright }
overrides:
  deb:
    depends: [adduser, ca-certificates, "init-system-helpers (>= 1.52)"]
    scripts:
      postinstall: deploy/deb/postinst
      preremove: deploy/deb/prerm
      postremove: deploy/deb/postrm
  rpm:
    depends: [shadow-utils, ca-certificates]
    scripts:
      preinstall: deploy/rpm/preinstall
      preremove: deploy/rpm/preremove
rpm:
  # The default is the name of the machine that builds it.
  buildhost: localhost
  scripts:
    posttrans: deploy/rpm/posttrans
