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
      # The layers of docs/architecture.md, from the top. Each rule keeps a layer's
      # packages from those below it. A package that is named nowhere counts as
      # vocabulary, so a new one cannot escape the rules by being forgotten.
      rules:
        commands:
          files:
            - &commands "!**/internal/{cli,config,cores,deliver,doctor,priority,progress,pull,scan}/**"
            - "**/internal/**"
            - "!$test"
          deny:
            - { pkg: github.com/kettle-swarm/kettle/internal/cli, desc: &down imports point down the table in docs/architecture.md }
            - { pkg: github.com/kettle-swarm/kettle/internal/config, desc: *down }
            - { pkg: github.com/kettle-swarm/kettle/internal/cores, desc: *down }
            - { pkg: github.com/kettle-swarm/kettle/internal/deliver, desc: *down }
            - { pkg: github.com/kettle-swarm/kettle/internal/doctor, desc: *down }
            - { pkg: github.com/kettle-swarm/kettle/internal/priority, desc: *down }
            - { pkg: github.com/kettle-swarm/kettle/internal/progress, desc: *down }
            - { pkg: github.com/kettle-swarm/kettle/internal/pull, desc: *down }
            - { pkg: github.com/kettle-swarm/kettle/internal/scan, desc: *down }
        doors:
          files:
            - &doors "!**/internal/{control,endpoint,mirror,monitor,page}/**"
            - *commands
            - "**/internal/**"
            - "!$test"
          deny:
            - { pkg: github.com/kettle-swarm/kettle/internal/control, desc: *down }
            - { pkg: github.com/kettle-swarm/kettle/internal/endpoint, desc: *down }
            - { pkg: github.com/kettle-swarm/kettle/internal/mirror, desc: *down }
            - { pkg: github.com/kettle-swarm/kettle/internal/monitor, desc: *down }
            - { pkg: github.com/kettle-swarm/kettle/internal/page, desc: *down }
        shell:
          files:
            - &shell "!**/internal/{clerk,console,janitor,loop,node}/**"
            - *commands
            - *doors
            - "**/internal/**"
            - "!$test"
          deny:
            - { pkg: github.com/kettle-swarm/kettle/internal/clerk, desc: *down }
            - { pkg: github.com/kettle-swarm/kettle/internal/console, desc: *down }
            - { pkg: github.com/kettle-swarm/kettle/internal/janitor, desc: *down }
            - { pkg: github.com/kettle-swarm/kettle/internal/loop, desc: *down }
            - { pkg: github.com/kettle-swarm/kettle/internal/node, desc: *down }
        io:
          files:
            - &io "!**/internal/{catalog,disk,excerpt,fetch,fleet,hfcache,origin,receipt,roster,stitch,store,transport}/**"
            - *commands
            - *doors
            - *shell
            - "**/internal/**"
            - "!$test"
          deny:
            - { pkg: github.com/kettle-swarm/kettle/internal/catalog, desc: *down }
            - { pkg: github.com/kettle-swarm/kettle/internal/disk, desc: *down }
            - { pkg: github.com/kettle-swarm/kettle/internal/excerpt, desc: *down }
            - { pkg: github.com/kettle-swarm/kettle/internal/fetch, desc: *down }
            - { pkg: github.com/kettle-swarm/kettle/internal/fleet, desc: *down }
            - { pkg: github.com/kettle-swarm/kettle/internal/hfcache, desc: *down }
            - { pkg: github.com/kettle-swarm/kettle/internal/origin, desc: *down }
            - { pkg: github.com/kettle-swarm/kettle/internal/receipt, desc: *down }
            - { pkg: github.com/kettle-swarm/kettle/internal/roster, desc: *down }
            - { pkg: github.com/kettle-swarm/kettle/internal/stitch, desc: *down }
            - { pkg: github.com/kettle-swarm/kettle/internal/store, desc: *down }
            - { pkg: github.com/kettle-swarm/kettle/internal/transport, desc: *down }
        decisions:
          files:
            - &decisions "!**/internal/{account,census,coordinator,evict,inventory,lease,lookup,member,muster,prefetch,remote,route,site,swarm}/**"
            - *commands
            - *doors
            - *shell
            - *io
            - "!**/internal/lab/sim/**"
            - "**/internal/**"
            - "!$test"
          deny:
            - { pkg: github.com/kettle-swarm/kettle/internal/account, desc: *down }
            - { pkg: github.com/kettle-swarm/kettle/internal/census, desc: *down }
            - { pkg: github.com/kettle-swarm/kettle/internal/coordinator, desc: *down }
            - { pkg: github.com/kettle-swarm/kettle/internal/evict, desc: *down }
            - { pkg: github.com/kettle-swarm/kettle/internal/inventory, desc: *down }
            - { pkg: github.com/kettle-swarm/kettle/internal/lease, desc: *down }
            - { pkg: github.com/kettle-swarm/kettle/internal/lookup, desc: *down }
            - { pkg: github.com/kettle-swarm/kettle/internal/member, desc: *down }
            - { pkg: github.com/kettle-swarm/kettle/internal/muster, desc: *down }
            - { pkg: github.com/kettle-swarm/kettle/internal/prefetch, desc: *down }
            - { pkg: github.com/kettle-swarm/kettle/internal/remote, desc: *down }
            - { pkg: github.com/kettle-swarm/kettle/internal/route, desc: *down }
            - { pkg: github.com/kettle-swarm/kettle/internal/site, desc: *down }
            - { pkg: github.com/kettle-swarm/kettle/internal/swarm, desc: *down }
        pure:
          files:
            - *commands
            - *doors
            - *shell
            - *io
            - "!**/internal/{lab,digest/asm}/**"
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
        product:
          files:
            - "$all"
            - "!$test"
            - "!**/internal/lab/**"
            - "!**/cmd/kettle-lab/**"
            - "!**/tests/**"
          deny:
            - { pkg: github.com/kettle-swarm/kettle/internal/lab/, desc: the kettle binary contains nothing of the lab }

    # These apply only to decisions and vocabulary; see the exclusions.
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: ^time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)$
          msg: decisions have no clock; take the time as an argument
        - pattern: ^rand\.(N|Int\w*|Uint\w*|Float\w+|ExpFloat64|NormFloat64|Perm|Shuffle)$
          msg: decisions must replay from a seed; take a *rand.Rand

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
        path: ^(cmd|tests|internal/(cli|config|cores|deliver|doctor|priority|progress|pull|scan|control|endpoint|mirror|monitor|page|clerk|console|janitor|loop|node|catalog|disk|excerpt|fetch|fleet|hfcache|origin|receipt|roster|stitch|store|transport|lab))/
      - linters: [forbidigo, errcheck, funlen, unparam]
        path: _test\.go$

formatters:
  enable: [gofumpt, goimports]
  settings:
    goimports:
      local-prefixes: [github.com/kettle-swarm/kettle]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
