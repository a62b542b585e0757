// Rotates a merchant's signing key through `pawl proxy`, then reads the merchant as a service would.
//
// Start `pawl dev` and `pawl proxy`. Then, with the jars of Jedis 7.5 and its dependencies in lib/:
//
//     java -cp 'lib/*' examples/RotateKey.java [HOST:PORT]
//
// The proxy logs in to the cluster, so this program needs no TLS and no password.

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.RedisClient;
import redis.clients.jedis.commands.ProtocolCommand;
import redis.clients.jedis.exceptions.JedisConnectionException;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.exceptions.JedisException;

public class RotateKey {
    static final Duration PATIENCE = Duration.ofSeconds(15);
    static final ProtocolCommand PAWL_GET = () -> "PAWL.GET".getBytes(UTF_8);
    static final ProtocolCommand PAWL_SET = () -> "PAWL.SET".getBytes(UTF_8);

    // The braces put one merchant's registers in one shard.
    static final String KEY = "m:{acme}:key-version";
    static final String RULES = "m:{acme}:fraud-rules";
    static final String FENCE = "m:{acme}:fence";

    public static void main(String[] args) throws InterruptedException {
        var address = HostAndPort.from(args.length > 0 ? args[0] : "127.0.0.1:6379");
        // Pawl may take 2 s to say what became of a write, and by default Jedis waits no longer.
        var config = DefaultJedisClientConfig.builder().socketTimeoutMillis(3000).build();

        try (var pawl = RedisClient.builder().hostAndPort(address).clientConfig(config).build()) {
            advance(pawl, RULES, 1, "rules-1");
            advance(pawl, FENCE, 1, "instant-payouts");

            var read = new CommandArguments(PAWL_GET).key(KEY);
            var current = (List<?>) persist(() -> pawl.executeCommand(read));
            long retired = (Long) current.get(0);

            // The last of these stands for a delayed copy of the first.
            for (long version : List.of(retired + 1, retired + 2, retired + 1)) {
                if (advance(pawl, KEY, version, "signing-key-" + version)) {
                    System.out.println("rotated to version " + version);
                } else {
                    System.out.println("version " + version + " is retired, and stays so");
                }
            }

            // Each value is current. The three together are not a snapshot.
            List<String> values = persist(() -> pawl.mget(KEY, RULES, FENCE));
            System.out.println("merchant acme: " + String.join(" ", values));
        }
    }

    /** True if this version is now in force, and false if another writer got further. */
    static boolean advance(RedisClient pawl, String key, long version, String value)
            throws InterruptedException {
        var write = new CommandArguments(PAWL_SET).key(key).add(version).add(value);
        try {
            persist(() -> pawl.executeCommand(write));
            return true;
        } catch (JedisDataException error) {
            if (error.getMessage().startsWith("STALE")) {
                return false;
            }
            throw error;
        }
    }

    /**
     * Sends a read or a versioned write until it is answered. Never use it for a plain SET. If it
     * gives up on a write, an earlier attempt may yet take effect, whatever the last error says.
     */
    static <T> T persist(Supplier<T> command) throws InterruptedException {
        long start = System.nanoTime();
        while (true) {
            try {
                return command.get();
            } catch (JedisException error) {
                if (!isPassing(error) || System.nanoTime() - start > PATIENCE.toNanos()) {
                    // Fail the payment: never use a remembered key.
                    throw error;
                }
            }
            Thread.sleep(100);
        }
    }

    static boolean isPassing(JedisException error) {
        // No answer, so a write may or may not take effect. PAWL.SET is safe to repeat.
        if (error instanceof JedisConnectionException) {
            return true;
        }
        // UNCERTAIN is the same doubt, and after TRYAGAIN nothing was written. STALE, NOPERM and ERR
        // would only be given again, and CLUSTERDOWN, LOST and OOM need the operator.
        return error.getMessage().startsWith("UNCERTAIN") || error.getMessage().startsWith("TRYAGAIN");
    }
}
