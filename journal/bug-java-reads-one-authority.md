# Each rotation cut off Java clients

Found by independent testing. The Java example could not connect after `--finish`.

**Cause.** It read only the first certificate of `ca.pem`.

**Fix.** It reads them all.

**Test:** `test_the_java_example_trusts_both_authorities_of_a_rotation`.
