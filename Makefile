GO ?= go

# Enables the AVX-512 and AVX2 search kernels. Without it, the build has only the portable kernel.
export GOEXPERIMENT ?= simd

# Those kernels use simd/archsimd, which changes with each Go release, and compile only with Go 1.26. Unless the
# installed Go is a 1.26 that go.mod accepts, the go command downloads the version in go.mod, like any module.
GO_TOOLCHAIN := go$(shell sed -n 's/^go //p' go.mod)
ifeq ($(filter go1.26.%,$(shell export GOTOOLCHAIN=local; $(GO) list -m >/dev/null 2>&1 && $(GO) env GOVERSION)),)
ifneq ($(shell GOTOOLCHAIN=$(GO_TOOLCHAIN) $(GO) env GOVERSION),)
export GOTOOLCHAIN := $(GO_TOOLCHAIN)
else
$(warning cannot download $(GO_TOOLCHAIN); a later Go builds only the portable search kernels, which are several times slower)
endif
else
export GOTOOLCHAIN := local
endif

PREFIX ?= /usr/local
FUZZ_TIME ?= 30s
PYTHON ?= python3
PROMTOOL ?= promtool
DIST_DIR ?= dist
PLATFORMS ?= linux-amd64 linux-arm64 darwin-amd64 darwin-arm64
VERSION ?= $(shell git describe --tags --match 'v*' --always --dirty 2>/dev/null || echo unknown)
BUILD_FLAGS = -trimpath -ldflags '-X github.com/gunnarsen-visual/veclog/internal/base/buildinfo.version=$(VERSION)'

.PHONY: build run test test-race test-python generate-python lint generate install dist check-install check-alerts

build:
	CGO_ENABLED=0 $(GO) build $(BUILD_FLAGS) -o bin/veclog ./cmd/veclog

run: build
	bin/veclog dev --data-dir data --sample

UNIT_PACKAGES = $$($(GO) list ./... | grep -Ev '/veclog/test($$|/audit$$|/simulation)')
CORE_COUNT = $(shell nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
# The clusters of ./test use about half of the cores. On a large machine, the audit and the unit tests fit beside them.
IS_LARGE_MACHINE = $(shell [ $(CORE_COUNT) -ge 16 ] && echo true)

.PHONY: test-long test-fuzz update-seeds update-fixtures

# The simulations have virtual clocks, so they can run at a low priority.
test:
	nice $(GO) test $(TEST_FLAGS) -timeout 60m ./test/simulation/... & jobs=$$!; \
	$(GO) test $(TEST_FLAGS) -timeout 60m $(if $(IS_LARGE_MACHINE),-p $$(($(CORE_COUNT) / 4)) $(UNIT_PACKAGES) & jobs="$$jobs $$!";,$(UNIT_PACKAGES) &&) \
	$(GO) test $(TEST_FLAGS) -timeout 4h -p $(if $(IS_LARGE_MACHINE),2,1) ./test ./test/audit; \
	status=$$?; for job in $$jobs; do wait $$job || status=1; done; exit $$status

# Timers of testing/synctest that expire on several processors at once can crash the race detector (go.dev/issue/78156).
TIMER_LOAD_TESTS = 'TestLateOrStutteringMirror|TestProbesKeepReadsAway|TestAdmittedSearchesStayFast|TestSearchGoodputStaysFlat|TestRecallComparison|TestWaitingInsertsSendOneWindow|TestGatewayDiscardsOnly|TestCredits'

test-race:
	$(GO) test $(TEST_FLAGS) -race -timeout 60m -cpu 1 -run $(TIMER_LOAD_TESTS) ./internal/gateway ./internal/gateway/admission & job=$$!; \
	$(GO) test $(TEST_FLAGS) -race -timeout 60m -skip $(TIMER_LOAD_TESTS) $(UNIT_PACKAGES); \
	status=$$?; wait $$job || status=1; exit $$status

test-long:
	$(GO) test -timeout 60m ./test/audit -run 'RollingUpgrade|Marketplace|ManyIdle' -long
	$(GO) test -timeout 60m ./test -run 'ResourcesLevelOff|OfTheLastRelease' -long
	$(GO) test -timeout 0 -race -p 1 ./test/...
	$(GO) test -timeout 60m ./test/simulation ./test/simulation/logcluster ./internal/metanode/membership -run MutationsAreDetected -mutations

test-fuzz:
	grep -ro --include '*_test.go' '^func Fuzz[A-Za-z0-9]*' client internal | sed 's,/[^/]*:func,,' | while read -r directory name; do \
		$(GO) test ./$$directory -run '^$$' -fuzz "^$$name\$$" -fuzztime $(FUZZ_TIME) -fuzzminimizetime 100x || exit; done

update-seeds:
	$(GO) test -timeout 0 ./test/simulation ./test/simulation/logcluster ./internal/metanode/membership -run MutationsAreDetected -mutations -update-seeds

# Rewrites only the fixtures of the unreleased feature version. After a release, give the next version new file names.
update-fixtures:
	$(GO) test ./test -run 'TestNew.*ArchiveOpens' -archive-output testdata/data-directories/format-6.tar.zst \
		-recovery-archive-output testdata/recovery/format-6.tar.zst -catalogue-archive-output testdata/catalogue/format-6.tar.zst

test-python: build
	cd clients/python && $(PYTHON) -m ruff format --check && $(PYTHON) -m ruff check && $(PYTHON) -m mypy && PYTHONPATH=src $(PYTHON) -m pytest
	cd tools/baselines && $(PYTHON) -m ruff format --check && $(PYTHON) -m ruff check && $(PYTHON) -m mypy
	cd tools/embeddings && $(PYTHON) -m ruff format --check && $(PYTHON) -m ruff check && $(PYTHON) -m mypy
	cd tools/index_peers && $(PYTHON) -m ruff format --check && $(PYTHON) -m ruff check && $(PYTHON) -m mypy
	cd tools/network-faults && $(PYTHON) -m ruff format --check && $(PYTHON) -m ruff check && $(PYTHON) -m mypy
	cd tools/scale && $(PYTHON) -m ruff format --check && $(PYTHON) -m ruff check && $(PYTHON) -m mypy
	cd tools/text_peer && $(PYTHON) -m ruff format --check && $(PYTHON) -m ruff check && $(PYTHON) -m mypy
	cd tools/vectordbbench && $(PYTHON) -m ruff format --check && $(PYTHON) -m ruff check && $(PYTHON) -m mypy

generate-python:
	$(PYTHON) -m grpc_tools.protoc --proto_path=veclog=api/veclogv1 --python_out=clients/python/src --pyi_out=clients/python/src api/veclogv1/veclog.proto

lint: bin/tools/golangci-lint
	@unformatted=$$(gofmt -l api client cmd internal test tools); test -z "$$unformatted" || { echo "gofmt: $$unformatted"; exit 1; }
	$(GO) vet ./...
	bin/tools/golangci-lint run

install: build
	install -d "$(DESTDIR)$(PREFIX)/bin"
	install bin/veclog "$(DESTDIR)$(PREFIX)/bin"

dist: $(PLATFORMS:%=dist-%)

dist-%: PACKAGE = veclog-$(VERSION)-$*
dist-%:
	CGO_ENABLED=0 GOOS=$(word 1,$(subst -, ,$*)) GOARCH=$(word 2,$(subst -, ,$*)) $(GO) build $(BUILD_FLAGS) -o $(DIST_DIR)/$(PACKAGE)/veclog ./cmd/veclog
	deploy/copy-package-files.sh $(DIST_DIR)/$(PACKAGE)
	tar -czf $(DIST_DIR)/$(PACKAGE).tar.gz -C $(DIST_DIR) $(PACKAGE)
	rm -r $(DIST_DIR)/$(PACKAGE)

check-install:
	deploy/check-install.sh

check-alerts:
	$(PROMTOOL) check rules deploy/prometheus/alerts.yml
	$(PROMTOOL) test rules deploy/prometheus/alerts_test.yml

generate: bin/tools/buf
	bin/tools/buf generate
	$(GO) run ./tools/openapi api/veclogv1/veclog.swagger.json api/veclogv1/openapi.json
	rm api/veclogv1/veclog.swagger.json

bin/tools/buf: tools/buf/go.mod
	GOBIN=$(CURDIR)/bin/tools $(GO) -C tools/buf install tool

bin/tools/golangci-lint: tools/lint/go.mod
	GOBIN=$(CURDIR)/bin/tools $(GO) -C tools/lint install tool
