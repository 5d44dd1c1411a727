package io.tidewater.server.http;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslPrivateKeyMethod;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Provider;
import java.security.Signature;
import java.security.SignatureException;
import java.security.spec.MGF1ParameterSpec;
import java.security.spec.PSSParameterSpec;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import javax.net.ssl.SSLEngine;
import org.slf4j.LoggerFactory;

/**
 * Signs TLS 1.3 handshakes in AWS-LC. It uses AVX-512 for RSA, which BoringSSL does not, and so takes under half the time.
 * See journal/decisions/server/cheaper-handshakes.md.
 */
final class RsaSigner implements OpenSslPrivateKeyMethod {
    private final Provider provider;
    private final PrivateKey key;

    /** Each thread's signatures by their schemes. Setting one up takes a tenth as long as using it. */
    private final ThreadLocal<Map<Integer, Signature>> idle = ThreadLocal.withInitial(HashMap::new);

    private RsaSigner(Provider provider, PrivateKey key) throws GeneralSecurityException {
        this.provider = provider;
        this.key = (PrivateKey) KeyFactory.getInstance("RSA", provider).translateKey(key);
    }

    /** Empty for another kind of key, and where the library does not load, which is anywhere but Linux on x86-64. */
    static Optional<RsaSigner> of(PrivateKey key) {
        if (!OpenSsl.isAvailable()
                || !key.getAlgorithm().equals("RSA")
                || AmazonCorrettoCryptoProvider.INSTANCE.getLoadingError() != null) {
            return Optional.empty();
        }
        try {
            var signer = new RsaSigner(AmazonCorrettoCryptoProvider.INSTANCE, key);
            var _ = signer.sign(SSL_SIGN_RSA_PSS_RSAE_SHA256, new byte[1]);
            return Optional.of(signer);
        } catch (GeneralSecurityException | RuntimeException e) {
            LoggerFactory.getLogger(RsaSigner.class)
                    .info("Handshakes will be slower, as AWS-LC cannot use tls-key: {}", e.toString());
            return Optional.empty();
        }
    }

    @Override
    public byte[] sign(SSLEngine engine, int scheme, byte[] input) throws GeneralSecurityException {
        return sign(scheme, input);
    }

    private byte[] sign(int scheme, byte[] input) throws GeneralSecurityException {
        Signature used = idle.get().remove(scheme);
        Signature signature = used != null ? used : newSignature(scheme);
        signature.update(input);
        byte[] signed = signature.sign();
        idle.get().put(scheme, signature);
        return signed;
    }

    private Signature newSignature(int scheme) throws GeneralSecurityException {
        int bits = digestBits(scheme);
        String digest = "SHA-" + bits;
        var signature = Signature.getInstance("RSASSA-PSS", provider);
        signature.setParameter(new PSSParameterSpec(
                digest, "MGF1", new MGF1ParameterSpec(digest), bits / Byte.SIZE, PSSParameterSpec.TRAILER_FIELD_BC));
        signature.initSign(key);
        return signature;
    }

    @Override
    public byte[] decrypt(SSLEngine engine, byte[] input) throws GeneralSecurityException {
        throw new GeneralSecurityException("TLS 1.3 decrypts nothing with a certificate's key");
    }

    private static int digestBits(int scheme) throws SignatureException {
        if (scheme == SSL_SIGN_RSA_PSS_RSAE_SHA256) {
            return 256;
        } else if (scheme == SSL_SIGN_RSA_PSS_RSAE_SHA384) {
            return 384;
        } else if (scheme == SSL_SIGN_RSA_PSS_RSAE_SHA512) {
            return 512;
        }
        throw new SignatureException("TLS 1.3 has no RSA signature scheme " + scheme);
    }
}
