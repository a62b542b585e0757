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
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import redis.clients.jedis.BuilderFactory;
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
    static final ProtocolCommand PAWL_HGETALL = () -> bytes("PAWL.HGETALL");
    static final ProtocolCommand PAWL_HSET = () -> bytes("PAWL.HSET");

    // One hash, so that its fields are read and changed together.
    static final String MERCHANT = "m:acme";

    public static void main(String[] args) throws InterruptedException {
        var address = HostAndPort.from(args.length > 0 ? args[0] : "127.0.0.1:6379");
        // Pawl may take 2 s to say what became of a write, and by default Jedis waits no longer.
        var config = DefaultJedisClientConfig.builder().socketTimeoutMillis(3000).build();

        try (var pawl = RedisClient.builder().hostAndPort(address).clientConfig(config).build()) {
            rotate(pawl);
            long version = rotate(pawl);

            // A rival controller had read the same version, and offers its own key.
            if (!advance(pawl, version, Map.of(bytes("key"), bytes("the rival's")))) {
                System.out.println("version " + version + " has one winner");
            }

            List<String> values = persist(() -> pawl.hmget(MERCHANT, "key", "fence"));
            System.out.println("merchant acme: " + String.join(" ", values));
        }
    }

    /** Replaces the key and its fence, and keeps the other fields. Any number of controllers may do this at once. */
    static long rotate(RedisClient pawl) throws InterruptedException {
        var read = new CommandArguments(PAWL_HGETALL).key(MERCHANT);
        while (true) {
            var old = (List<?>) persist(() -> pawl.executeCommand(read));
            long version = (Long) old.get(0) + 1;
            // A field may hold any bytes, which a String would not keep.
            var fields = BuilderFactory.BINARY_MAP.build(old.get(1));
            // Each try has a new key. One whose reply was lost may have been in force, and retired since.
            String key = "key-" + UUID.randomUUID();
            fields.put(bytes("key"), bytes(key));
            fields.put(bytes("fence"), bytes("fence-" + version));
            if (advance(pawl, version, fields)) {
                System.out.println("rotated to version " + version + ": " + key);
                return version;
            }
        }
    }

    /** True if these fields are now in force, and false if another writer has this version or a higher one. */
    static boolean advance(RedisClient pawl, long version, Map<byte[], byte[]> fields)
            throws InterruptedException {
        var write = new CommandArguments(PAWL_HSET).key(MERCHANT).add(version);
        fields.forEach((name, value) -> write.add(name).add(value));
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

    static byte[] bytes(String text) {
        return text.getBytes(UTF_8);
    }

    static boolean isPassing(JedisException error) {
        // No answer, so a write may or may not take effect. PAWL.HSET is safe to repeat.
        if (error instanceof JedisConnectionException) {
            return true;
        }
        // UNCERTAIN is the same doubt, and after TRYAGAIN nothing was written. STALE, NOPERM and ERR
        // would only be given again, and CLUSTERDOWN, LOST and OOM need the operator.
        return error.getMessage().startsWith("UNCERTAIN") || error.getMessage().startsWith("TRYAGAIN");
    }
}
