// Reacts to merchants' fences through `pawl proxy`, without polling.
//
// Start `pawl dev` and `pawl proxy`. Then, with the jars of Jedis and its dependencies in lib/:
//
//     java -cp 'lib/*' examples/WatchFences.java [HOST:PORT]

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.commands.ProtocolCommand;
import redis.clients.jedis.exceptions.JedisConnectionException;
import redis.clients.jedis.exceptions.JedisException;

public class WatchFences {
    static final ProtocolCommand PAWL_WATCH = () -> "PAWL.WATCH".getBytes(UTF_8);
    static final int TIMEOUT_MS = 1000;
    // The refusals that end when the cluster is well again.
    static final String PASSING = "(TRYAGAIN|CLUSTERDOWN|LOADING|LOST).*";

    public static void main(String[] args) throws InterruptedException {
        var address = HostAndPort.from(args.length > 0 ? args[0] : "127.0.0.1:6379");
        // The cursor 0 differs from everything, so the first reply has each fence as it is now.
        var cursors = new HashMap<>(Map.of("m:{acme}:fence", "0", "m:{globex}:fence", "0"));
        while (true) {
            // Only this timer can find out that the proxy itself has stopped answering.
            try (var pawl = new Jedis(address.getHost(), address.getPort(), TIMEOUT_MS + 2000)) {
                while (true) {
                    poll(pawl, cursors);
                }
            } catch (JedisException error) {
                if (!(error instanceof JedisConnectionException || error.getMessage().matches(PASSING))) {
                    throw error;
                }
                // The cursors are still good, so the next reply has whatever changes meanwhile.
                System.err.println("the fences are unknown for now: " + error.getMessage());
                Thread.sleep(100);
            }
        }
    }

    static void poll(Jedis pawl, Map<String, String> cursors) {
        var watch = new ArrayList<>(List.of(String.valueOf(TIMEOUT_MS)));
        cursors.forEach((key, cursor) -> watch.addAll(List.of(key, cursor)));
        for (var item : (List<?>) pawl.sendCommand(PAWL_WATCH, watch.toArray(String[]::new))) {
            var change = (List<?>) item;
            String key = text(change.get(0));
            cursors.put(key, text(change.get(1)));
            System.out.println(key + " is " + (change.get(3) == null ? "not set" : text(change.get(3))));
        }
    }

    static String text(Object bytes) {
        return new String((byte[]) bytes, UTF_8);
    }
}
