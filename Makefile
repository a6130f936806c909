# Everything here needs only Go. Tests that need another program skip without it,
# unless CI=true.

LINT := go tool -modfile=tools/lint.mod golangci-lint
FUZZTIME ?= 30s

.PHONY: build test lint format fuzz bench

build: ## Build static binaries into bin/
	CGO_ENABLED=0 go build -trimpath -o bin/ ./cmd/...

test: ## Run every test; add flags with, say, TESTFLAGS=-race
	go test $(TESTFLAGS) ./...

lint: ## Check formatting, layering and likely bugs
	$(LINT) run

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
