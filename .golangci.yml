# Linters that find bugs or guard the design. Taste is left to review.
version: "2"

run:
  allow-parallel-runners: true

linters:
  default: standard
  enable:
    - bidichk
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - forbidigo
    - gocheckcompilerdirectives
    - gocritic
    - intrange
    - makezero
    - nilnesserr
    - nolintlint
    - reassign
    - revive
    - unconvert
    - usestdlibvars
    - wastedassign

  settings:
    depguard:
      rules:
        decisions:
          files:
            - "**/internal/{manifest,source,site,lease,lookup,coordinator,label,muster,prefetch,swarm,evict,inventory}/*.go"
            - "!$test"
          deny:
            - { pkg: os, desc: decisions do no I/O; pass events in and actions out }
            - { pkg: net$, desc: decisions do no I/O; use net/netip for addresses }
            - { pkg: net/http, desc: decisions do no I/O }
            - { pkg: syscall, desc: decisions do no I/O }
            - { pkg: golang.org/x/sys, desc: decisions do no I/O }
            - { pkg: crypto/rand, desc: decisions must replay from a seed }
            - { pkg: math/rand$, desc: take a seeded *rand.Rand of math/rand/v2 }
        product:
          files:
            - "$all"
            - "!$test"
            - "!**/internal/lab/**"
            - "!**/cmd/kettle-lab/**"
            - "!**/tests/**"
            - "!**/experiments/**"
          deny:
            - { pkg: github.com/kettle-swarm/kettle/internal/lab/, desc: the kettle binary contains nothing of the lab }

    # These apply only to decision packages; see the exclusions.
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: ^time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)$
          msg: decisions have no clock; take the time as an argument
        - pattern: ^rand\.(N|Int\w*|Uint\w*|Float\w+|ExpFloat64|NormFloat64|Perm|Shuffle)$
          msg: decisions must replay from a seed; take a *rand.Rand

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
        path-except: ^internal/(manifest|source|site|lease|lookup|coordinator|label|muster|prefetch|swarm|evict|inventory)/[^/]+$
      - linters: [forbidigo, errcheck]
        path: _test\.go$

formatters:
  enable: [gofumpt, goimports]
  settings:
    goimports:
      local-prefixes: [github.com/kettle-swarm/kettle]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
