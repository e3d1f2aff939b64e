# A restart back onto 0.6.0 ruined the audit

**Found by** an outside check of the operator's tools, before the release.

**How it showed.** A cluster that dropped its traces was given 0.6.0 again, and `restart` reported success. `down` then ended in "buffer size must be a multiple of element size".

**Cause.** The live audit had begun to compress its waiting rows, and no format's number had risen. So the probe of 0.6.0 accepted a folder that it could not read.

**Fix.** Run folders have format 9, which the ledgers' changes needed too. The probe of 0.6.0 refuses that, and the cluster serves on.

**Test.** `test_a_release_that_cannot_read_the_audits_rows_is_refused`.
