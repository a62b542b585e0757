// TLS settings for a Java client that connects straight to the nodes. They need Java 17.
//
// Java ignores the name constraints of an authority that it trusts, so `ca.pem` alone does not shut out a
// retired node. This goes by the keys and names that `cluster.json` lists, as Pawl's own library does.
//
// Give the context to the client library, and turn on its check of the host's name.

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

public final class PawlTls implements X509TrustManager {
    // A node's key is a point of P-256, with which its encoding ends.
    private static final int KEY_BYTES = 65;
    // Each certificate from Pawl's own authority has an address that no machine has, and that ends in its node's number.
    private static final Pattern OWN_NAME = Pattern.compile("100:0:0:0:0:0:0:0?(.*)");

    private final X509TrustManager authority;
    private final Path clusterFile;

    /** Trusts the cluster whose `clients` folder this is, but for its retired nodes, and nobody else. */
    public static SSLContext trustingOnly(Path clients) throws IOException, GeneralSecurityException {
        var context = SSLContext.getInstance("TLSv1.3");
        context.init(null, new TrustManager[] {new PawlTls(clients)}, null);
        // A session that is resumed shows no certificate, and so could outlast its node's retirement.
        context.getClientSessionContext().setSessionTimeout(1);
        return context;
    }

    public PawlTls(Path clients) throws IOException, GeneralSecurityException {
        var store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null);
        try (var pem = Files.newInputStream(clients.resolve("ca.pem"))) {
            // During a rotation the file has two authorities.
            for (var root : CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
                store.setCertificateEntry("pawl-" + store.size(), root);
            }
        }
        var factory = TrustManagerFactory.getInstance("PKIX");
        factory.init(store);
        authority = (X509TrustManager) factory.getTrustManagers()[0];
        clusterFile = clients.resolve("cluster.json");
    }

    // The file is read for each connection, so that a retirement needs no restart.
    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        authority.checkServerTrusted(chain, authType);
        byte[] key = chain[0].getPublicKey().getEncoded();
        // The file has the short form of an address.
        var ownNames = Objects.requireNonNullElse(chain[0].getSubjectAlternativeNames(), List.<List<?>>of()).stream()
                .map(name -> OWN_NAME.matcher(name.get(1).toString()))
                .filter(Matcher::matches)
                .map(name -> "\"100::" + name.group(1) + "\"");
        try {
            String listed = Files.readString(clusterFile);
            if (listed.contains(HexFormat.of().formatHex(key, key.length - KEY_BYTES, key.length)) || ownNames.anyMatch(listed::contains)) {
                throw new CertificateException("this node has been retired");
            }
        } catch (IOException cause) {
            throw new CertificateException("cannot tell which nodes have been retired", cause);
        }
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        throw new CertificateException("these settings are for a client");
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return authority.getAcceptedIssuers();
    }
}
