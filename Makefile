# Everything here needs only Go. Tests that need another program skip without it,
# unless CI=true.

LINT := go tool -modfile=tools/lint.mod golangci-lint
NFPM := go tool -modfile=tools/package.mod nfpm
GOTEST ?= go test
PACKAGES ?= ./...
SKIP = -skip "^($$(grep ^Test tests/slow.txt | paste -sd '|'))$$"
FUZZTIME ?= 30s
TRIALS ?= --for 10m
ARCHES ?= amd64 arm64
# The newest version in the changelog. Give a package between releases its own, such as VERSION=0.3.0-dev.1.
VERSION ?= $(shell sed -n 's/^## \([0-9][0-9.]*\).*/\1/p' CHANGELOG.md | head -n 1)
BUILD := github.com/kettle-swarm/kettle/internal/cli/build
STAMP = -X $(BUILD).release=$(VERSION) -X $(BUILD).commit=$(shell git rev-parse HEAD 2>/dev/null)
# A release depends on the commit and the Go version alone, so that anyone can check its checksums.
export SOURCE_DATE_EPOCH ?= $(shell git log -1 --format=%ct 2>/dev/null || echo 0)
RELEASE_BUILD := CGO_ENABLED=0 GOOS=linux go build -trimpath -buildvcs=false

.PHONY: build dist release test test-all trials lint lint-python format fuzz bench audit helm chart

build: ## Build static binaries into bin/
	CGO_ENABLED=0 go build -trimpath -ldflags '$(STAMP)' -o bin/ ./cmd/...

dist: ## Build static Linux binaries for ARCHES into dist/
	set -e; umask 022; for arch in $(ARCHES); do \
		GOARCH=$$arch $(RELEASE_BUILD) -o dist/kettle-linux-$$arch \
			-ldflags '-s -w $(STAMP)' ./cmd/kettle; \
		GOARCH=$$arch $(RELEASE_BUILD) -o dist/kettle-csi-linux-$$arch \
			-ldflags '-s -w $(STAMP)' ./cmd/kettle-csi; \
	done

release: ## Build binaries, .deb and .rpm packages and their checksums into dist/
	rm -rf dist
	$(MAKE) dist
	set -e; umask 022; for shell in bash zsh fish; do go run ./cmd/kettle completion $$shell >dist/completion.$$shell; done
	set -e; for arch in $(ARCHES); do for format in deb rpm; do \
		ARCH=$$arch VERSION=$(VERSION) $(NFPM) package --config deploy/nfpm.yaml --packager $$format --target dist/; \
	done; done
	cd dist && rm completion.* && LC_ALL=C sha256sum -- $$(LC_ALL=C ls) >SHA256SUMS

# Most packages' tests wait for timers, so more of them run at once than a small machine has cores.
test: ## Run all but the tests in tests/slow.txt; add flags with, say, TESTFLAGS=-race
	$(GOTEST) -p $$(($$(nproc) + 2)) $(SKIP) $(TESTFLAGS) $(PACKAGES)

test-all: ## Run every test, or every test of some PACKAGES
	$(MAKE) test SKIP=

trials: build ## Search random fleets for a broken promise, or replay TRIALS="SEED..."; needs root
	bin/kettle-lab trial --kettle bin/kettle $(TRIALS)

lint: ## Check formatting, layering and likely bugs
	$(LINT) run

# The Python files that are not named here are older than these checks.
PYTHON := python tests/loop tests/models tests/python tests/streams internal/cli/job

lint-python: ## Check PYTHON with ruff and mypy, from the environment in tests/models/environment.yml
	ruff check --no-cache $(PYTHON)
	ruff format --no-cache --check $(PYTHON)
	mypy --strict --cache-dir=/dev/null $(PYTHON)

helm: ## Build Helm into bin/, for the chart's tests
	go build -modfile=tools/helm.mod -o bin/ helm.sh/helm/v4/cmd/helm

chart: helm ## Check the Helm chart and the volume driver; needs root
	PATH="$(CURDIR)/bin:$$PATH" $(GOTEST) $(TESTFLAGS) ./tests/kubernetes

format: ## Format the code
	$(LINT) fmt

fuzz: ## Run each fuzz target for FUZZTIME
	@set -e; for package in $$(go list ./...); do \
		for target in $$(go test -list '^Fuzz' $$package | grep '^Fuzz'); do \
			go test -run '^$$' -fuzz "^$$target$$" -fuzztime $(FUZZTIME) $$package; \
		done; \
	done

bench: ## Run the benchmarks
	go test -run '^$$' -bench . ./...

audit: build ## Hold real nodes to docs/reference/promises.md, on SEED or else on fresh seeds; needs root, and about 5 minutes
	$(GOTEST) -tags audit -count 1 -run '^TestEveryAnswerInAHistoryOfFaults$$' ./tests/security & history=$$!; \
	$(GOTEST) -tags audit -count 1 -parallel 24 ./tests/audit $(if $(SEED),-seed $(SEED)); outside=$$?; \
	SEED=$(SEED) scenarios/audit/run; scenarios=$$?; \
	wait $$history && exit $$((outside | scenarios))
