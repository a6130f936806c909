# Linters that find bugs or guard the design. Taste is left to review.
version: "2"

run:
  allow-parallel-runners: true
  build-tags: [audit]

linters:
  default: standard
  enable:
    - bidichk
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - forbidigo
    - funlen
    - gocheckcompilerdirectives
    - gocritic
    - intrange
    - makezero
    - nilnesserr
    - nolintlint
    - reassign
    - revive
    - unconvert
    - unparam
    - usestdlibvars
    - wastedassign

  settings:
    depguard:
      # The top-level folders of internal/ are the layers of docs/design/architecture.md.
      # Each rule keeps one layer out of the layers below it. A folder that is named
      # nowhere counts as the lowest layer, so a new one cannot escape the rules.
      rules:
        cli:
          files:
            - &cli "!**/internal/cli/**"
            - "**/internal/**"
            - "!$test"
          deny:
            - { pkg: github.com/kettle-swarm/kettle/internal/cli, desc: &down imports point down the table in docs/design/architecture.md }
        api:
          files:
            - &api "!**/internal/api/**"
            - *cli
            - "**/internal/**"
            - "!$test"
          deny:
            - { pkg: github.com/kettle-swarm/kettle/internal/api, desc: *down }
        node:
          files:
            - &node "!**/internal/node/**"
            - *cli
            - *api
            - "**/internal/**"
            - "!$test"
          deny:
            - { pkg: github.com/kettle-swarm/kettle/internal/node, desc: *down }
        io:
          files:
            - &io "!**/internal/{storage,transport,origin}/**"
            - *cli
            - *api
            - *node
            - "**/internal/**"
            - "!$test"
          deny:
            - { pkg: github.com/kettle-swarm/kettle/internal/storage, desc: *down }
            - { pkg: github.com/kettle-swarm/kettle/internal/transport, desc: *down }
            - { pkg: github.com/kettle-swarm/kettle/internal/origin, desc: *down }
        core:
          files:
            - &core "!**/internal/core/**"
            - *cli
            - *api
            - *node
            - *io
            - "**/internal/**"
            - "!$test"
          deny:
            - { pkg: github.com/kettle-swarm/kettle/internal/core, desc: *down }
        pure:
          files:
            - *cli
            - *api
            - *node
            - *io
            - "!**/internal/manifest/{scan,sha256x/asm}/**"
            - "**/internal/**"
            - "!$test"
          deny:
            - { pkg: os, desc: decisions do no I/O; pass events in and actions out }
            - { pkg: net$, desc: decisions do no I/O; use net/netip for addresses }
            - { pkg: net/http, desc: decisions do no I/O }
            - { pkg: log, desc: decisions do no I/O; return what is worth saying }
            - { pkg: syscall, desc: decisions do no I/O }
            - { pkg: golang.org/x/sys/unix, desc: decisions do no I/O }
            - { pkg: crypto/rand, desc: decisions must replay from a seed }
            - { pkg: math/rand$, desc: take a seeded *rand.Rand of math/rand/v2 }
        pull:
          files:
            - "**/internal/node/{transfer,listings}/**"
            - "!$test"
          deny:
            - { pkg: github.com/kettle-swarm/kettle/internal/node/names, desc: &above "names, orders and jobs build on pulls, so a pull must not depend on them" }
            - { pkg: github.com/kettle-swarm/kettle/internal/node/replica, desc: *above }
            - { pkg: github.com/kettle-swarm/kettle/internal/node/orders, desc: *above }
            - { pkg: github.com/kettle-swarm/kettle/internal/node/keep, desc: *above }
            - { pkg: github.com/kettle-swarm/kettle/internal/node/jobs, desc: *above }
            - { pkg: github.com/kettle-swarm/kettle/internal/core/names, desc: *above }
            - { pkg: github.com/kettle-swarm/kettle/internal/core/registry, desc: *above }
            - { pkg: github.com/kettle-swarm/kettle/internal/core/coordinator/jobs, desc: *above }
        product:
          files:
            - "$all"
            - "!$test"
            - "!**/lab/**"
            - "!**/cmd/kettle-lab/**"
            - "!**/tests/**"
          deny:
            - { pkg: github.com/kettle-swarm/kettle/lab/, desc: the kettle binary contains nothing of the lab }

    # Those about decisions apply only to decisions and vocabulary; see the exclusions.
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: ^time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)$
          msg: decisions have no clock; take the time as an argument
        - pattern: ^rand\.(N|Int\w*|Uint\w*|Float\w+|ExpFloat64|NormFloat64|Perm|Shuffle)$
          msg: decisions must replay from a seed; take a *rand.Rand
        - pattern: ^http\.(DefaultClient|Get|Head|Post)$
          msg: any httptest.Server closes the default client's connections; tests use web.Client

    funlen: { lines: 80, statements: 60 }

    errcheck:
      exclude-functions:
        - (hash.Hash).Write

    revive:
      rules:
        - name: context-as-argument
        - name: error-naming
        - name: error-return
        - name: exported
          arguments: [disable-stuttering-check]
        - name: indent-error-flow
        - name: package-comments
        - name: receiver-naming
        - name: unreachable-code
        - name: var-naming
          arguments: [[], [], [{ skip-package-name-checks: true }]]

    staticcheck:
      checks: [all, -QF1*, -ST1000, -ST1003, -ST1020, -ST1021, -ST1022]

    nolintlint:
      require-explanation: true
      require-specific: true

  exclusions:
    presets: [std-error-handling]
    rules:
      - linters: [forbidigo]
        path: ^(cmd|lab|tests|internal/(cli|api|node|storage|transport|origin|manifest/scan))/|_test\.go$
        text: decisions
      - linters: [errcheck, funlen, unparam]
        path: _test\.go$

formatters:
  enable: [gofumpt, goimports]
  settings:
    goimports:
      local-prefixes: [github.com/kettle-swarm/kettle]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
