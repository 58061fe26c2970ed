MAVEN = java_home=$$(bin/find-jdk) && JAVA_HOME=$$java_home mvn --batch-mode --no-transfer-progress $(MAVEN_FLAGS)

# Tests of different modules and kinds run concurrently only where they do not compete for cores.
TEST_THREADS = $$(($$(nproc 2>/dev/null || sysctl -n hw.ncpu) >= 16 ? 3 : 1))
# The compile phase does nothing here except let modules find each other's classes.
MAVEN_PREBUILT = $(MAVEN) --threads $(TEST_THREADS) --fail-at-end -Dmaven.main.skip -Dmaven.resources.skip compile

.DEFAULT_GOAL = build
.PHONY: build demo test test-fast audit run-unit-tests run-integration-tests dist install-client format clean check-maven

# A changed POM may replace a jar, and the launcher would load both versions.
candor-cli/target/lib: $(wildcard pom.xml */pom.xml)
	@rm -rf $@

build: check-maven candor-cli/target/lib
	@echo "Building Candor..." >&2
	@$(MAVEN) --quiet --threads 4 -Dlint.skip -Dmaven.test.skip=true package
	-@bin/candor aot-cache

demo: build
	@bin/candor demo

# Cleans first, because the linters run only on files that are compiled.
test: check-maven
	@$(MAVEN) --threads $(TEST_THREADS) -DskipTests clean spotless:check package
	@bin/candor aot-cache
	@if command -v npm >/dev/null; then $(MAKE) --no-print-directory typescript-client; fi
	@$(MAKE) --no-print-directory --keep-going --jobs=$(TEST_THREADS) run-unit-tests run-integration-tests

# The core and the simulator, concurrently, without a clean, the linters or the fuzz tests.
test-fast: check-maven
	@$(MAVEN) --quiet -Dlint.skip --projects candor-simulator --also-make test-compile
	@$(MAKE) --no-print-directory --keep-going --jobs=2 run-core-tests run-simulator-tests

.PHONY: run-core-tests run-simulator-tests
run-core-tests run-simulator-tests: run-%-tests:
	@$(MAVEN_PREBUILT) --projects candor-$* --also-make surefire:test@default-test \
	  -Dtest='dev/candor/$*/**/*Test,!*FuzzTest'

run-unit-tests:
	@$(MAVEN_PREBUILT) surefire:test@default-test surefire:test@fuzz-test

run-integration-tests:
	@$(MAVEN_PREBUILT) failsafe:integration-test failsafe:verify

# The long fault audit (docs/contributing/checking.md). MAVEN_FLAGS takes its properties, such as -Daudit.seed=2.
AUDIT_ROUNDS = 1
AUDIT_CLUSTER = --shards 2
RUN_AUDIT = $(MAVEN) --quiet -Dlint.skip -Dmaven.main.skip --projects candor-cli --also-make test-compile \
  failsafe:integration-test failsafe:verify -Dfailsafe.failIfNoSpecifiedTests=false -Daudit.rounds=$(AUDIT_ROUNDS)

.PHONY: audit-tools audit-replicas audit-single-copies audit-addresses audit-postgres audit-collections audit-restarts audit-storms
audit-collections: AUDIT_FLAGS = -Dit.test='CollectionAuditIT\#*EveryFault'
audit-restarts: AUDIT_FLAGS = -Dit.test='RollingRestartIT\#*UnderLoad*'
audit-replicas: AUDIT_FLAGS = -Dit.test='FaultAuditIT\#*EveryFault' -Daudit.cluster='$(AUDIT_CLUSTER) --replicas 3 --secure'
audit-single-copies: AUDIT_FLAGS = -Dit.test='FaultAuditIT\#*EveryFault' -Daudit.cluster='$(AUDIT_CLUSTER)'
audit-storms: AUDIT_FLAGS = -Dit.test=StormFaultAuditIT
audit-addresses: AUDIT_FLAGS = -Dit.test=AddressChangeAuditIT
audit-postgres: AUDIT_FLAGS = -Dit.test='PostgresAuditIT,FaultAuditIT\#*EveryFault' -Dintegration.forks=1 -Daudit.databases=2 \
  -Daudit.cluster='--shards 2 --replicas 3 --regions 2 --edges-per-region 2' \
  -Daudit.scenarios='(KILL|STOP|PAUSE|ISOLATE)_LEADER|KILL_ALL.*|.*_DISK|STALE.*|TORN.*|FLIPPED.*|LATE_WRITE_AT_LEADER'

audit: build
	@$(MAKE) --no-print-directory --keep-going --old-file=build audit-replicas audit-single-copies audit-addresses audit-postgres \
	  audit-collections audit-restarts audit-storms

# Maven succeeds if it finds no test, so the summary must show one.
audit-replicas audit-single-copies audit-addresses audit-postgres audit-collections audit-restarts audit-storms: build
	@rm -f */target/failsafe-reports/failsafe-summary.xml
	@$(RUN_AUDIT) $(AUDIT_FLAGS)
	@grep -q '<completed>[1-9]' candor-cli/target/failsafe-reports/failsafe-summary.xml

# Builds what candor-cli/fleet-audit needs.
audit-tools: check-maven
	@$(MAVEN) --quiet -Dlint.skip -DskipTests --projects candor-cli --also-make package \
	  dependency:copy-dependencies -DoutputDirectory=target/audit-lib

dist: build
	@packaging/create-archive

install-client: check-maven
	@$(MAVEN) --quiet -Dlint.skip -Dmaven.test.skip=true --projects candor-client --also-make install

# Lints, tests and packs clients/typescript/target/candor-client-VERSION.tgz, which TypeScriptClientIT installs.
# Then lints and compiles the script of the example exchange.
.PHONY: typescript-client
typescript-client:
	@cd clients/typescript && rm -rf dist target && npm ci --silent && npm run --silent lint && npm test --silent && \
	  npm pack --silent --pack-destination target
	@client=$$PWD/clients/typescript && PATH=$$client/node_modules/.bin:$$PATH && cd examples/portfolio/exchange/web && \
	  prettier --print-width 100 --log-level warn --check exchange.ts index.html && \
	  eslint --config "$$client/eslint.config.js" exchange.ts && tsc

format: check-maven
	@$(MAVEN) --quiet spotless:apply

clean: check-maven
	@$(MAVEN) --quiet clean
	@rm -rf dist

check-maven:
	@command -v mvn >/dev/null || { echo "Candor needs Maven 3.8 or later: https://maven.apache.org/install.html" >&2; exit 1; }
