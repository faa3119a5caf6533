GO ?= go

.PHONY: build run test test-race lint generate

build:
	CGO_ENABLED=0 $(GO) build -trimpath -o bin/veclog ./cmd/veclog

run: build
	bin/veclog dev --data-dir data --sample

test:
	$(GO) test -timeout 60m ./...

test-race:
	$(GO) test -race -timeout 60m ./...

lint: bin/tools/golangci-lint
	@unformatted=$$(gofmt -l api client cmd internal test); test -z "$$unformatted" || { echo "gofmt: $$unformatted"; exit 1; }
	$(GO) vet ./...
	bin/tools/golangci-lint run

generate: bin/tools/buf
	bin/tools/buf generate

bin/tools/buf: tools/buf/go.mod
	GOBIN=$(CURDIR)/bin/tools $(GO) -C tools/buf install tool

bin/tools/golangci-lint: tools/lint/go.mod
	GOBIN=$(CURDIR)/bin/tools $(GO) -C tools/lint install tool
