# Entry points for Debian 12. Each target installs the packages that it needs. See docs/development.md.

JOBS ?= $(shell nproc)
CAMPAIGN_JOBS ?= $(JOBS)
FUZZ_SECONDS ?= 60
# Debian's python3-* packages are visible only to Debian's interpreter.
PYTHON ?= /usr/bin/python3
# Clang 14, Debian's default, cannot compile the <ranges> header of libstdc++ 12.
CLANG_VERSION := 19

BUILD_PACKAGES := g++ cmake ninja-build pkgconf libasio-dev libboost-dev libcli11-dev libfmt-dev libjemalloc-dev \
	libmnl-dev libprotozero-dev libsodium-dev libtomlplusplus-dev nlohmann-json3-dev zlib1g-dev python3 iproute2 nftables
CLANG_PACKAGES := clang-$(CLANG_VERSION) libclang-rt-$(CLANG_VERSION)-dev libgtest-dev libgmock-dev protobuf-compiler
FORMAT_PACKAGES := git clang-format-14 black
LINT_PACKAGES := clang-tidy-$(CLANG_VERSION) flake8 python3-pep8-naming mypy shellcheck
TEST_PACKAGES := libgtest-dev libgmock-dev python3-pytest python3-pytest-xdist \
	libfaketime iputils-ping iperf3 curl procps chromium chromium-driver python3-selenium fonts-dejavu-core \
	busybox qemu-user systemd bind9-dnsutils dnsmasq-base protobuf-compiler
ROUTER_PACKAGES := clang-$(CLANG_VERSION) lld-$(CLANG_VERSION) llvm-$(CLANG_VERSION) dpkg-dev autoconf automake \
	libtool gcc-mipsel-linux-gnu linux-libc-dev-mips-cross linux-libc-dev-mipsel-cross linux-libc-dev-armel-cross \
	linux-libc-dev-arm64-cross
RADIO_PACKAGES := qemu-system-x86 cpio kmod libnl-genl-3-200 libnl-route-3-200 libpcsclite1 libdbus-1-3
MODEL_PACKAGES := spin gcc libc6-dev
BENCH_PACKAGES := babeld bird2 yggdrasil

list_files = $(wildcard $(shell git ls-files --cached --others --exclude-standard $(1)))
list_scripts = $(shell awk 'FNR == 1 && /^.!.*$(1)/ { print FILENAME } { nextfile }' $(call list_files))
CLANG_FORMAT_FILES = $(call list_files,'*.cpp' '*.hpp' '*.js')
PYTHON_FILES = $(sort $(call list_files,'*.py') $(filter-out %.in,$(call list_scripts,python)))
SHELL_FILES = $(call list_scripts,sh)

configure = cmake -S . -B $(1) -G Ninja --log-level=WARNING
CLANG_OPTIONS := -DCMAKE_CXX_COMPILER=clang++-$(CLANG_VERSION) -DCMAKE_BUILD_TYPE=Debug \
	-DCMAKE_CXX_FLAGS_DEBUG=-g1 -DVENTO_SANITIZE=ON -DCMAKE_COMPILE_WARNING_AS_ERROR=ON
CTEST := ctest --output-on-failure --no-tests=error -j $(JOBS) --test-dir

.NOTPARALLEL:
.PHONY: build demo bench package router-build format lint fuzz clean build-packages configure-fuzz build-tests \
	router-packages test test-unit test-campaign test-sanitize test-models test-system test-radio radio-guest

build: build-packages
	$(call configure,build) -DBUILD_TESTING=OFF
	cmake --build build -j $(JOBS)

demo: build-packages
	$(call configure,build) -DBUILD_TESTING=OFF
	cmake --build build -j $(JOBS) --target demo-programs
	build/bin/vento-lab demo

bench: build
	@tools/install-packages $(BENCH_PACKAGES)
	bench/run $(BENCH_OPTIONS)

package: build
	@tools/install-packages dpkg-dev file
	cpack --config build/CPackConfig.cmake -B build/package
	mkdir -p build/dist && rm -f build/dist/*.deb && mv build/package/*.deb build/dist/

router-build: router-packages
	JOBS=$(JOBS) packaging/router/build

format:
	@tools/install-packages $(FORMAT_PACKAGES)
	@clang-format-14 -i $(CLANG_FORMAT_FILES)
	@$(PYTHON) -m black --quiet $(PYTHON_FILES)

lint: configure-fuzz
	@tools/install-packages $(FORMAT_PACKAGES) $(LINT_PACKAGES)
	@echo clang-format && clang-format-14 --dry-run --Werror $(CLANG_FORMAT_FILES)
	@echo shellcheck && shellcheck $(SHELL_FILES)
	@echo flake8 && $(PYTHON) -m flake8 $(PYTHON_FILES)
	@echo mypy && $(PYTHON) -m mypy $(filter-out tests/%,$(PYTHON_FILES))
	run-clang-tidy-$(CLANG_VERSION) -j $(JOBS) -p build/fuzz -quiet -extra-arg=-fno-caret-diagnostics

# Most steps end with a few long jobs, so sequences that use separate build directories overlap.
# The campaign ends last, so it gets every core. The tests of real daemons depend on timing, and run alone.
test:
	@tools/install-packages $(sort $(BUILD_PACKAGES) $(CLANG_PACKAGES) $(FORMAT_PACKAGES) $(LINT_PACKAGES) \
		$(TEST_PACKAGES) $(ROUTER_PACKAGES) $(RADIO_PACKAGES) $(MODEL_PACKAGES))
	mkdir -p build
	printf '%s\n' 'lint fuzz' 'test-unit test-campaign' 'test-sanitize test-models' router-build | \
		xargs -L 1 -P 0 sh -c '$(MAKE) "$$@" JOBS=$$((($(JOBS) + 1) / 2)) CAMPAIGN_JOBS=$(JOBS) FUZZ_SECONDS=10 \
			>build/$$1.log 2>&1 && echo "passed: $$*" || { cat build/$$1.log; exit 1; }' sh
	$(MAKE) test-system

test-unit: build-tests
	$(CTEST) build

test-campaign: build-tests
	tools/run-campaign --jobs $(CAMPAIGN_JOBS)

test-sanitize: build-packages
	@tools/install-packages $(CLANG_PACKAGES)
	$(call configure,build/sanitize) $(CLANG_OPTIONS)
	cmake --build build/sanitize -j $(JOBS)
	$(CTEST) build/sanitize

fuzz: configure-fuzz
	cmake --build build/fuzz -j $(JOBS) --target fuzz-programs
	find build/fuzz -path '*/fuzzers/*' -type f | xargs -r -n 1 -P $(JOBS) tools/run-fuzzer $(FUZZ_SECONDS)

test-models:
	@tools/install-packages $(MODEL_PACKAGES)
	models/check

# loadgroup distributes single tests. The default scheduler distributes ranges, and ends with a few busy workers.
test-system: package router-build build-tests radio-guest
	$(PYTHON) -m pytest --numprocesses $(JOBS) --maxprocesses 16 --dist loadgroup $(PYTEST_OPTIONS)

test-radio: build radio-guest
	$(PYTHON) -m pytest --numprocesses $(JOBS) --maxprocesses 16 -m '' tests/radio $(PYTEST_OPTIONS)

radio-guest: build/guest/vmlinuz
	@tools/install-packages $(TEST_PACKAGES) $(RADIO_PACKAGES)

build/guest/vmlinuz: tests/radio/fetch-guest
	@tools/install-packages $(RADIO_PACKAGES)
	tests/radio/fetch-guest build/guest

clean:
	rm -rf build

build-packages:
	@tools/install-packages $(BUILD_PACKAGES)

router-packages: build-packages
	@tools/install-packages $(ROUTER_PACKAGES)

build-tests: build-packages
	@tools/install-packages $(TEST_PACKAGES)
	$(call configure,build) -DBUILD_TESTING=ON
	cmake --build build -j $(JOBS)

configure-fuzz: build-packages
	@tools/install-packages git $(CLANG_PACKAGES)
	$(call configure,build/fuzz) $(CLANG_OPTIONS) -DVENTO_FUZZ=ON
