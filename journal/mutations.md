# Do the tests detect a broken read rule?

Each tempting shortcut was put into a scratch copy of the code, one at a time. We ran the default unit tests
and `candor simulate --seeds 60`. The product has no switch for any of them.

| Shortcut | Mutation | A default test that failed | Failing seeds of 60 |
| --- | --- | --- | --- |
| No Lamport rule | A write does not wait for its dependencies' ticks, which are clamped to its own | `OriginNodeTest.confirmedDependencyRaisesTheTick` | 13 (causal order, consistent page) |
| Direct dependencies only | `AppliedVector` compares with `received` | `ReadRuleTest.effectWaitsForItsTransitiveCause` | 11 (causal order, consistent page) |
| Answering before `applied` | In `PendingRead` | the same | 26 (causal order) |
| | In `HitPath` | the same | 19 (causal order) |
| Ignoring the floor in `required` | In `CausalState` | `ReadRuleTest.missingCauseFencesItsShardInsteadOfStallingTheEffect` | 12 (causal order) |
| | In `HitPath` | the same | 10 (causal order) |
| Not raising the floor on joining | In `DeltaReceiver` | `ReadRuleTest.joiningAStreamFencesTheShardsThatAreBehindIt` | 0 |
| Caching a fill unchecked | `EntryStore` ignores recent deltas | `ReadRuleTest.supersededFillAnswersEarlierReadsOnly` | 53 (causal order) |
| Joining a fill older than `required` | At the reading edge | `FillProtocolTest.laterDemandDoesNotTakeTheAnswerOfAnEarlierFlight` | 7 (causal order) |
| | At the owner | the same | 5 (causal order) |
| A renewed lease vouches for an old fill | `ShardStream` uses its latest stamp | `ReadRuleTest.renewedLeaseDoesNotVouchForASupersededFill` | 0 |
| A 404 without a version | `VersionReader` ignores the last delete | `SequencerTest.createAndDeleteAnnounceTheAbsentIdAndFreedIdsAreReused` | 51 (availability, causal order) |
| A one-to-one ID index | `KeyIdIndex` overwrites | `ReadRuleTest.deltaInvalidatesEveryEntryUnderASharedId` | 55 (causal order) |
| A new leader starts below the ceiling | `EpochStart` begins above the last write | `SequencerTest.restartBeginsAboveEveryEmptyTickSealedOnAStalledDisk` | 0 |
| Lease timed from receipt | `Disseminator` stamps each delta on arrival | `DelayedStreamTest.steadyStreamOfLateDeltasRenewsNoLease` | 9 (no blind serving, freshness) |

The parentheses name the most frequent violations. No mutant survived, but "joining an old fill" and "lease
timed from receipt" were at first detected by one fixed simulator seed each. Any protocol change reshuffles
what a seed does, so we wrote the two direct tests above.

Three mutants pass 60 seeds. Each needs a rare coincidence, so a passing sweep is weak evidence for those
rules, and their unit tests are the guard.

After the receipts and constraints moved into shared arrays ([stream-cost.md](stream-cost.md)), we repeated four mutations in that code
with the unit tests only: direct dependencies, the floor on joining, the unchecked fill and the renewed lease. We added two: dropping a dependency once it is
received, and taking an expired receipt for an unchanged key. The tests detected all six.

After the rewrites for cursors and the value log, all 17 were repeated at `28cc0b5` with the unit tests only, and each failed one. The two of
joining an old fill now fail `ValueLogTest.lateEntryDoesNotAnswerALaterRead`. An 18th survived the tests of `causal`, `edge` and `region`: `RecentDeltas`
ignores the tick through which it has forgotten, after a join or an overflow of out-of-order deltas. `RecentDeltasTest` now has a test for each.

## The write path

| Mutation | A default test that failed |
| --- | --- |
| `CommitChanges` keeps a key's earlier change visible | `CommitModelTest`, `RecordWriterTest.commitStoresOnlyTheLastValueOfAKey` |
| `RecordWriter.findRecord` ignores the changes of its own commit | `CommitModelTest` |
| `RecordWriter` pushes withheld changes | `WithheldKeysTest.withheldChangesAreNotPushed` |
| `BatchScanner` does not validate UTF-8 | `BatchEncodingTest`, `BatchScannerTest` |
| `BatchScanner` accepts a second key in a line | `BatchFormatTest.namesTheInvalidLine`, `BatchScannerTest` |
| `JsonCursor` accepts an unpaired low surrogate | `BatchScannerTest` |

## The write buffer

The simulator has no real store, so these ran against unit tests only.

| Mutation | A test that failed |
| --- | --- |
| A snapshot reads a key's newest version | `WriteBufferTest.snapshotsAgreeWithTheMemoryStoreAcrossFlushes` |
| A checkpoint does not flush | `RocksStoreTest.restoresOnlyAnIntactBackupAndNeverOverAStore` |
| A retry drops the buffer of a failed flush | `SingleCopyCrashTest.failedFlushKeepsTheLogAndRefusesWritesUntilARetry` |
| A replay accepts a gap between segments | `SingleCopyCrashTest.damageBeforeTheLastSegmentIsRefusedEvenWithoutTheBound` |
| A replay ignores the synced bound | `DamagedStoreTest.damagedWriteAheadLogIsRefusedAndPreserved` |
| The daily compaction does not wait for snapshots | `SingleCopyCrashTest.compactionRemovesAValueThatTheBufferDeletedUnderARecentSnapshot` |
| An idle shard keeps its last snapshot | `SequencerTest.idleShardReadsFromARecentSnapshot` |
| Batches ignore the backlog | `SequencerTest.backloggedStoreDelaysBatchesButNoSingleOrSourcedWrite` |

## Aggregators

| Mutation | A default test that failed |
| --- | --- |
| `Aggregator` stamps each row on arrival | The simulator's `AggregatorTest.aggregatorTranslatesTheStampsOfLateRows` |
| `Aggregator` keeps its log across epochs | The core's `AggregatorTest.mergeNeverSpansTwoEpochs` |

## The slot log

| Mutation | A test that failed |
| --- | --- |
| A lookup loads the received tick after the record's validity | `SlotLogConcurrencyTest.lookupNeverTakesAVersionForCurrentAtTheTickThatReplacedIt` |
| A lookup does not check the tail after copying the body | `SlotLogConcurrencyTest.lookupNeverReturnsBytesOfAReusedPage` |
| A delta closes only the first record under its ID | `SlotLogTest.logAndFollowerAgreeWithTheHistory` |
| A batch of IDs marks its hits in 32 bits | `SlotLogTest.longListOfIdsClosesExactlyItsRecords` |
| A moved record stays open, but is not indexed | `SlotLogTest.logAndFollowerAgreeWithTheHistory` |
| A record is opened without asking the stream | `SlotLogTest.versionThatADeltaHasOvertakenIsNotOpened` |
| A lookup compares only the key's hash and length | `SlotLogTest.keysWithOneHashAreToldApart` |
| A follower appends an answer as current through its received tick | `ReadLoopTest.followerDoesNotOpenAnAnswerThatADeltaHasOvertaken`, and 13 of 60 seeds |
| A cursor skips every moved record | `SlotLogTest.followerIsSentAMovedRecordOnlyIfTheTailOvertookIt` |

## What the sweeps found in the real code

Thousands of seeds missed a wrong answer: with three or more entries under one key ID, a delta skipped some of
them. The workload's keys shared absent-key IDs only in pairs, and the bug surfaced during the work on rendered
pages. With pairs, 1 seed in 10,000 reached it, through a reused ID. With groups of four, the faulty code fails 17 of 100 seeds.

The sweeps found these liveness bugs, besides the repeated fills in
[one-refetch.md](one-refetch.md):

| Frequency | Bug |
| --- | --- |
| 1 seed in 500 | `Candor-After` with a version of an unreachable shard blocked reads of reachable ones. |
| 2 in 3,000 | A replayed graft made a relay receive each delta first from a peer whose clock it had not sampled. It forwarded that copy without a stamp and dropped the stamped one. |
| 1 in 200 of the `replay` profile | The same early sender, a whole tick ahead, made the edge discard the stamps of its parent's deltas. |
| 1 in about 100 | An edge's answer to a ping was taken for an origin's barrier, so a lost subscription was never replaced. |
| 1 seed with `--pages` | A merged delta that reached back before a relay's join made its history claim an earlier start, and merging threw an exception. |
| 1 in 10,000 | On the small side of a split region, an orphan that had become a gateway gave that up when its parent changed to another unreachable edge. |
| 1 in 10,000 | An isolated edge never suspected the members that it does not probe, and waited 5 s for such an owner. |

Seed 7624 failed `availability`: one snapshot was refused during graceful churn. Its owner had just joined, 227 ms
from the origin. A new connection and two successive fills, each with two round trips of TCP slow start, exceed the
1.8 s read timeout. The model restarts slow start for every large message, which is harsher than TCP. We left the model
alone. By the trace, connecting earlier would have saved only about 170 ms. The small answers shared a frame with
a large one, and a frame is decoded only when complete. An origin now sends a batch's small answers first, and a large
answer starts a new frame. The first answers arrive 456 ms earlier in that seed, and all 10,000 seeds then passed in one
sweep. A small answer still waits behind a large one of an earlier batch.

## On the HTTP loops

Each mutation of [the loops' rule](read-loops.md) was compiled in front of the classes, one at a time. The first seven are orders of loads and stores.

Lincheck found those at first. After the stream and the slots were rewritten, the six of loads survived, and so did one of `HitPath`: it saw no point at which to switch threads, and passed after three runs. Under load it also reported hangs, by its wall-clock timeout.
`Race` replaced it. It preempts each task once at every memory access in turn, on one thread. That is exhaustive for one preemption, and covers no interleaving with two, nor a reordering by the processor.

| Mutation | Test that failed |
| --- | --- |
| The stamp is loaded after the tick | `ReadLoopConcurrencyTest.renewedLeaseNeverVouchesForAnEarlierTick` |
| A holder loads an entry's validity before `received` | `holderNeverExtendsAVersionOverTheDeltaThatReplacesIt` |
| `Candor-After` is checked after the tick is loaded | `appliedCandorAfterIsNeverAnsweredAtATickBeforeItsCause` |
| A snapshot of hits has no second pass | `snapshotOfHitsNeverHasAnEffectBesideItsStaleCause` |
| A snapshot loads the applied vector for each key | `snapshotNeverMixesTwoAppliedVectors` |
| A loop that begins to wait does not check for a publication again | `blockedReadNeverMissesItsPublication` |
| The stamp is published before its tick | `renewedLeaseNeverVouchesForAnEarlierTick` |
| An answer leaves before it is applied | `ReadLoopTest.effectWaitsForItsCause` |
| The floor is ignored | `missingCauseFencesItsShard` |
| An answer may be 10 ticks too old | `supersededAnswerServesEarlierReadsOnly` |
| A snapshot takes a later version | `snapshotTakesEveryKeyAtOneAppliedVector` |
| The latest stamp vouches for the answer | `renewedLeaseDoesNotVouchForASupersededAnswer` |
| The answer's epoch is ignored | `answerOfAnotherEpochIsNeitherServedNorCached` |
| The chain is not checked again | `answerOfAReplacedHistoryIsNeitherServedNorCached` |
| A lost `Candor-After` is not checked again | `versionThatIsFoundLostDuringTheFetchIsNotIgnored` |
| An entry is cached as current beyond `received` | `cachedAnswerIgnoresNoDeltaAboveTheStream` |
| The control thread starts a read at an earlier time | `lapsedLeaseGoesToTheControlThreadAtNoEarlierTime` |

## Derived sessions

| Mutation | The test that failed |
| --- | --- |
| An introduction's counter is not compared | `SessionKeysTest.replayedAndOutdatedIntroductionsAreRefused` |
| Its tag is not compared | `SessionKeysTest.introductionWithAnotherKeyRunOrCounterIsRefusedAndChangesNothing` |
| The receiver accepts membership messages | `DerivedSessionTest.receiverDropsARepeatedPacketAndAMembershipMessage` |
| Sessions are derived right after a reload | `DerivedSessionTest.memberNeedsAHandshakeAfterAReload` |

## Frames

Each of these was put into a scratch copy of `DeltaReceiver`, `DeltaApplier` or their neighbors ([frames.md](frames.md)), with the unit tests only.

| Mutation | A test that failed |
| --- | --- |
| Ages without the drift allowance | `DeltaFrameTest.ageCoversTheDriftOfAnyOtherClock` |
| A frame stamped on arrival | `DelayedStreamTest.steadyStreamOfLateDeltasRenewsNoLease` |
| A row with an unknown field is applied | `EdgeStreamTest.otherUnknownFieldStopsTheCursorLeaseAndRelayingOfItsShardOnly` |
| A chain is not checked against fills; a fill is not checked against a queued chain | `DeltaQueueTest.rollbackThatOnlyAFillProvesRenewsNoLeaseAndIsReported`; `fillThatAQueuedChainLacksIsRefused` |
| A chain that has dropped the stream's epoch continues it | `DeltaQueueTest.cacheJoinsAgainWithTheStreamIfOnlyAFillLinksItToTheChain` |
| A join does not raise the floor; does not wait for the drop | `ReadRuleTest.joiningAStreamFencesTheShardsThatAreBehindIt`; `EntryStoreTest.replacedHistoryIsDroppedInStepsBeforeItsStreamIsJoined` |
| A dependency is dropped once it is received | `ReadRuleTest.effectWaitsForItsTransitiveCause` |
| A receipt lacks the packed IDs | `ReadRuleTest.supersededFillAnswersEarlierReadsOnly` |
| An ID that is added during a rebuild misses the new filter | `ResidencyFilterTest.rebuildsMissNoIdAndForgetTheRemovedOnes` |
| A deferred join takes an older row (survived at first) | `DeltaQueueTest.cacheThatIsDroppingTheShardJoinsAtNoEarlierTickThanTheStream` |
| A receipt lacks a large set; a row beyond a gap is forgotten (both survived at first) | `DeltaApplierTest.rowsInAndOutOfOrderOvertakeTheFillsOfTheirIds` |
| A tick is published before its invalidation (survived at first) | `DeltaApplierTest.nothingOfARowIsPublishedBeforeItsIdsAreInvalidated` |

A frame that is accepted as a whole ([tick-cost.md](tick-cost.md)) has a second form of the rule. `WholeFrameTest` compares the two, and failed with each of these in `tryAcceptFrame`:
a gap, another epoch, another incarnation, an unjoined shard or an unknown field is accepted; a renewal without a later stamp is accepted (survived at first); rows are stamped on arrival; the seen position is not recorded.

## Rejoining after a long gap

Each mutation failed these tests of `RejoinTest`.

| Mutation | Test |
| --- | --- |
| A hit ignores the missed ticks | `unconfirmedEntryServesOnlyAfterARevalidation` |
| An unconfirmed entry is current through `received` | the same |
| So is an unconfirmed record | `loggedVersionIsUnconfirmedUntilTheMissedTicksArrive` |
| An invalidation confirms the entry through `received` | `liveDeltaInvalidatesAnUnconfirmedEntryAtItsLastConfirmedTick` |
| The recent deltas vouch for the missed ticks | `fillFromBeforeTheMissedTicksIsNotCachedAfterThem` |
| A row need not start at the first missed tick | `entryIsRestoredOnlyByRowsThatLeaveNoMissedTick` |
| A part of the gap confirms all of it | the same |
| A second gap replaces the first | `entryIsRestoredOnlyByBothOfTwoGaps` |
| The gap's row may be of any history | `rowOfAnotherHistoryRestoresNothing` |
| The floor does not rise | `rejoiningFencesTheShardsOnWhichTheMissedTicksMayDepend` |
| The missed ticks have no dependencies and no copied rows | `missedTicksCountAsATableCopyAndAsCommitsOfAnyInstant` |
| The range shrinks before the invalidations | `HitPathConcurrencyTest.missedTicksNeverConfirmTheEntryThatTheyInvalidate` |
| A hit loads the entry's flag before the range | the same |
| A hit loads the range before the lease | `HitPathConcurrencyTest.leaseOfARejoinedStreamNeverVouchesForAnUnconfirmedEntry` |

## Changes of replicas

| Mutation | Test that failed |
| --- | --- |
| The settings give the members | `ReplicaChangeTest.settingsWithTwoOtherAddressesFormNoSecondMajority` |
| A single copy ignores its host's memory | `SingleCopyConversionTest.diskFromBeforeTheConversionLeadsNoSecondShard` |
| A loss counts as accepted when there is no peer | `RecoveryGateTest.onlyVoterReportsALossOnlyOnAnOldDisk` |
| A restored shard forgets what outranked it before it served | `ReplicaGossipTest.restoredShardOvertakesALaterVersionOnlyOnceItServes` |
| In the model, calls carry no set, or learners count | `ReplicaSetModelTest.modelDetectsAShortcut` requires a violation of each |

## Routes of other nodes, lookups and late purges

| Mutation | Test that failed |
| --- | --- |
| Other nodes' restrictions are ignored | three cases of `AccessControlTest`, such as `routeThatHalfOfTheOriginsHaveMadePrivateNeedsItsJwt` |
| An edge without pushes counts the origins that it hears | `RouteGossipTest.formerSubscriberThatProbesOneOriginCopiesTheCountOfAll` |
| A render waits for no lookup | `UpstreamAddressTest.renderRightAfterAMoveUsesTheNewAddress` |
| No purge follows a lost response's timeout | `PurgeClientTest.lostResponseIsPurgedAtDoublingIntervalsAfterItsTimeout` |
| A replica keeps its memory after a long suspend | `LongSuspendTest.replicasThatMayBeRestoredWaitForTheThird` |
| A stamp from the future leaves the clock as it is | `ClockFreezeTest.edgeRefusesAtOnceIfBothClocksStopped` |
| A watch ignores absent members | `WatchTest.onlyAnOlderCollectionThatListsAKeyWhichWasReadAsAbsentIsSkipped` |

## HTTP/2 hits and snapshot texts

| Mutation | Test that failed |
| --- | --- |
| A direct hit does not debit the connection's window | `Http2StreamsTest.directHitsStayWithinTheConnectionWindow` |
| It ignores its stream's window | `Http2StreamsTest.hitStaysWithinItsStreamWindow` |
| A field may hold a carriage return | `Http2HeadsTest.leavesRequestsThatHttp1WouldReadDifferentlyToAnExchange` |
| A cached text ignores the version | `SnapshotCodecTest.cachedTextsKeepKeysAndVersionsApart` |

## Filtered pushes

| Mutation | Test that failed |
| --- | --- |
| Opening a version leaves the filter | `FilteredRowTest.fillAfterTheListingRejectsRowsOfThatFilterForGood` |
| Any present filter admits a row | the same |
| A version is opened behind a filtered row | `FilteredRowTest.fillBehindAnAcceptedRowIsNotCachedEvenBeforeThatRowIsApplied` |
| The holder of a slot has a filter | `FilteredRowTest.holderOfASlotHasNoFilter` |
| A miss leaves the filter | `FilteredRowTest.missOnAnHttpLoopRevokesTheFilter` |
| A rejected row is used | `LeafFilteringTest.rowOfARevokedFilterIsRequestedWhole` |
| The receiver's run is not compared | `LeafFilteringTest.rowForAnEarlierRunOfThisEdgeIsIgnored` |
| A filtered row is logged; or kept as a backfill | `LeafFilteringTest.followerGetsOnlyWholeRowsOfTheFilteredTicks` |
| The parent ignores the IDs of small rows | `FrameFilterTest.filteredShardHasTheMergeOfItsRowsWithExactlyTheListedIds` |
| A database's row loses its last ID | `FrameFilterTest.rowOfADatabaseKeepsOneIdToShowThatItHasChanges` |

The four of `LeafFilteringTest` at first passed `FilteredStormTest`, whose simulated region never met those races.
