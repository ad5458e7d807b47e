# The reproduction scripts after watches, the feed and named imports

An independent check ran all 102 reproduction scripts at b3044c5d, and again at 84ffbbe5, which recovers a member from half of its group and moves the feed in a relayout.
Neither run showed a new bug. Each script ran once at each commit, about three at a time, on 32 cores with a load average between 25 and 260. Some scripts are races, which one run can miss.

| Result at both commits | Scripts |
|---|---|
| Exit code 0, unchanged | 88, including the seven of `environment/`, and `scrapes_sustain_outage` on 256 nodes, in which no read failed |
| Exit code 0 in an adapted copy | 12 |
| Exit code 1, a known issue | `frozen_clocks_keep_lease_after_reset` and `kb14_kb16_minority_or_restart_stops_shards` |

Of 29 further runs with flags, 25 exited with 0. The others show known issues: KB29, KB43 and KB47 of `known_access_bugs`, and `old_disks_beyond_k_lose_write --all-copies`.
The controls did not run, nor did `--low-disk`, `--lost-majority`, `--delay-ms`, `--shard`, `--empty-disk`, `--short-epochs`, `--no-restart`, `--no-block` or `--small-state`.

## Adapted copies

**`space_after_deletes` is the only script whose result has changed.** It expects the disk use to halve within 75 s of deleting every key, but 253 MiB stayed 253, because the [change feed](change-feed.md) keeps deleted values for an hour.
The changelog says so. With a retention of 10 s, 250 MiB became 66, also if it was set only after the deletes. The scripts of full disks pass unchanged with the default retention.

The other copies were written again from [their](independent-check-10.md) [descriptions](replaced-tests.md). [A second reader](replaced-tests.md#review-of-the-adapted-scripts-the-zones-harness-and-the-tests-that-changed-after-d0c69188) compared them with the originals, and found two that cannot detect their bugs. The last column names a run in which the copy's check failed, as it must.

| Script | Adaptation | Exit code 1 |
|---|---|---|
| `space_after_deletes` | It sets `cluster feed-retention 10s`. | Without that setting |
| `all_addresses_changed` | It sets `peer_addresses`. | Without that setting |
| `import_part_overwrites_write` | Both parts use one `import start`, and `import finish` must succeed. | With a later start for the second part |
| `offboard_skips_last_step` | It certifies the printed cutoff, which must follow the key replacement. | At 17a5f10 |
| `kb4_first_node_serves_alone` | One copy grows under 17a5f10 and then upgrades. Another has three first nodes. | At 17a5f10, the first copy |
| `kb6_late_reference_lists_missing_copy` | It also searches the doublewrite files. | At 17a5f10 |
| `kb8_kb15_all_copies_in_one_zone` | It checks each write that is acknowledged during the partition, and 60 after it. | At 17a5f10 |
| `saved_write_fails_after_restore` | Its timeout is 480 s, because the restore waits 4 minutes for the writer's clock. | At 17a5f10 |
| `aborted_streamed_upload_is_stored` | Its first upload has `Shiftkv-Size`. | At 17a5f10 |
| `revoked_admin_token`, `replicas_diverge_permanently` | Their writes have IDs. | At 3741562 |
| `outdated_roster_renews_lease_after_reset` | The restore has `--without-nodes` for the node that is cut off. | Never, even with the fix disabled |

## One failed write in a passing script

`kb53_large_write_fails_on_slow_disks` passed, but at b3044c5d the last of its 12 writes got 503, at the age at which groups first rotate. With an epoch of 10 minutes, all of 18 writes were saved.
With the default epoch, the only one of 18 that failed was in progress during the rotation. That is [a known issue](bug-rotation-exceeds-write-timeout.md).

## Known issues and their tests

Each of the 53 rows in the README and docs/known-issues.md names an existing expected failure of its bug, and each of the 62 tests with an expected failure has a row. The comparison found these gaps, which are closed:

- [The misses of A6](bug-maintenance-exceeds-limit.md) had neither a row nor a test.
- The page said that CI runs every test, but that of [a hot shard's onset](bug-hot-shard-onset-loads-one-member.md) needs flags and 23 GB. Its row now says so, as does that of [hot writes](bug-hot-writes-exceed-load-ratio.md).
- The index lacked three fixed bugs and one script.

The [read misses without a known cause](bug-untraced-read-misses.md) still have no test, as the README says.
