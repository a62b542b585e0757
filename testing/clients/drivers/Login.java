// Usage: Login usual|example CLIENTS_FOLDER PORT
// Logs in as the writer, and fails unless that is accepted.

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;

public final class Login {
    public static void main(String[] args) throws Exception {
        var clients = Path.of(args[1]);
        var context = args[0].equals("example") ? PawlTls.trustingOnly(clients) : usual(clients);
        var socket = (SSLSocket) context.getSocketFactory().createSocket("127.0.0.1", Integer.parseInt(args[2]));
        var parameters = socket.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        socket.setSSLParameters(parameters);
        var password = Files.readString(clients.resolve("writer.password")).trim();
        var login = "*3\r\n$4\r\nAUTH\r\n$6\r\nwriter\r\n$" + password.length() + "\r\n" + password + "\r\n";
        socket.getOutputStream().write(login.getBytes());
        var reply = new BufferedReader(new InputStreamReader(socket.getInputStream())).readLine();
        System.exit("+OK".equals(reply) ? 0 : 1);
    }

    // How Jedis and Lettuce are usually given an authority.
    private static SSLContext usual(Path clients) throws Exception {
        var store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null);
        var pem = Files.newInputStream(clients.resolve("ca.pem"));
        store.setCertificateEntry("pawl", CertificateFactory.getInstance("X.509").generateCertificate(pem));
        var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(store);
        var context = SSLContext.getInstance("TLSv1.3");
        context.init(null, trust.getTrustManagers(), null);
        return context;
    }
}
