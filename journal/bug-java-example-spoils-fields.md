# The Java example spoiled a merchant's binary fields

Found by independent testing.

**How it showed.** `examples/RotateKey.java` rotated a merchant whose hash had a raw salt. Each byte from 0x80 became U+FFFD, under a higher version.

**Cause.** It decoded the hash as UTF-8, and wrote the result back.

**Fix.** It keeps the fields as bytes. The Go example already did, and the Python one fails without writing.

**Test.** `testing/clients/test_java_example.py`. It needs Jedis, which CI lacks. It passed with Jedis 7.5.3, and failed without the fix.
