package io.tidewater.client.files;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/** A cluster's own authority may have certified its store too, and a public one usually has. */
final class Trust {
    private Trust() {}

    /** Trusts the JDK's authorities, and those in these PEM files. */
    static SSLSocketFactory alsoIn(List<Path> files) throws IOException, GeneralSecurityException {
        if (files.isEmpty()) {
            return HttpsURLConnection.getDefaultSSLSocketFactory();
        }
        var usual = (X509TrustManager) managersOf(null)[0];
        var certificates = new ArrayList<Certificate>(List.of(usual.getAcceptedIssuers()));
        for (Path file : files) {
            try (InputStream in = Files.newInputStream(file)) {
                certificates.addAll(CertificateFactory.getInstance("X.509").generateCertificates(in));
            }
        }
        var all = KeyStore.getInstance(KeyStore.getDefaultType());
        all.load(null, null);
        for (Certificate certificate : certificates) {
            all.setCertificateEntry(Integer.toString(all.size()), certificate);
        }
        var context = SSLContext.getInstance("TLS");
        context.init(null, managersOf(all), null);
        return context.getSocketFactory();
    }

    private static TrustManager[] managersOf(@Nullable KeyStore authorities) throws GeneralSecurityException {
        var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        factory.init(authorities);
        return factory.getTrustManagers();
    }
}
