# Everything here needs only Go. Tests that need another program skip without it,
# unless CI=true.

LINT := go tool -modfile=tools/lint.mod golangci-lint
NFPM := go tool -modfile=tools/package.mod nfpm
GOTEST ?= go test
FUZZTIME ?= 30s
ARCHES ?= amd64 arm64
# The last tag and what came since, in a form that sorts as a Debian version.
VERSION ?= $(or $(shell git describe --tags --match 'v*' 2>/dev/null | sed 's/^v//; s/-/+/g'),0.0.0+$(shell git rev-list --count HEAD).g$(shell git rev-parse --short HEAD))

.PHONY: build dist deb test lint format fuzz bench audit helm chart

build: ## Build static binaries into bin/
	CGO_ENABLED=0 go build -trimpath -o bin/ ./cmd/...

dist: ## Build static Linux binaries for ARCHES into dist/
	set -e; for arch in $(ARCHES); do \
		CGO_ENABLED=0 GOOS=linux GOARCH=$$arch go build -trimpath -o dist/kettle-linux-$$arch \
			-ldflags '-s -w -X github.com/kettle-swarm/kettle/internal/cli.release=$(VERSION)' ./cmd/kettle; \
		CGO_ENABLED=0 GOOS=linux GOARCH=$$arch go build -trimpath -o dist/kettle-csi-linux-$$arch \
			-ldflags '-s -w' ./cmd/kettle-csi; \
	done

deb: dist ## Build Debian packages for ARCHES into dist/
	set -e; for shell in bash zsh fish; do go run ./cmd/kettle completion $$shell >dist/completion.$$shell; done
	set -e; for arch in $(ARCHES); do \
		ARCH=$$arch VERSION=$(VERSION) $(NFPM) package --config deploy/deb/nfpm.yaml --packager deb --target dist/; \
	done

test: ## Run every test; add flags with, say, TESTFLAGS=-race
	$(GOTEST) $(TESTFLAGS) ./...

lint: ## Check formatting, layering and likely bugs
	$(LINT) run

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

audit: build ## Hold real nodes to docs/reference/promises.md on fresh seeds; needs root, and about 5 minutes
	go test -tags audit -count 1 -parallel 24 ./tests/audit ./tests/security; outside=$$?; scenarios/audit/run && exit $$outside
