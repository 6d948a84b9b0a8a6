package tally.sdk

import java.io.File
import java.io.IOException
import java.net.InetAddress
import java.net.Socket
import java.security.KeyStore
import java.security.cert.CertificateFactory
import java.util.concurrent.TimeUnit.SECONDS
import javax.net.ssl.SSLContext
import javax.net.ssl.SSLSocketFactory
import javax.net.ssl.TrustManagerFactory
import javax.net.ssl.X509TrustManager
import okhttp3.ConnectionPool
import okhttp3.MediaType
import okhttp3.OkHttpClient
import okhttp3.Protocol
import okhttp3.RequestBody

private const val TIMEOUT_SECONDS = 30L

/** Long enough for the requests of one check-in to share a connection, and too short for a retry to find it. */
private const val IDLE_SECONDS = 10L

/** Reads a deployment's files through [readFile], which is given each one's name. On Android it can read assets. */
fun Deployment.Companion.read(readFile: (name: String) -> String) = Deployment(deploymentFiles().associateWith(readFile))

/** Reads a copy of a deployment's `public/` folder. */
fun Deployment.Companion.read(folder: File) = read { name -> File(folder, name).readText() }

/** HTTPS to the servers at which the phone checks in. */
fun Deployment.https(): Https = Connection(servers(), authorities(), credential = null)

/** HTTPS to the issuer, or null if the deployment has none. [credential] is asked for the account's before each request. */
fun Deployment.issuer(credential: () -> String): Https? =
    issuerAddress()?.let { Connection(listOf(it), authorities(), credential) }

/**
 * HTTPS that does not name the phone: it sends no cookie and nothing about the device, and resumes no TLS session.
 *
 * It does not use `HttpsURLConnection`, because that obeys the app's global cookie store and cache, through which a server
 * could mark one phone.
 */
private class Connection(
    private val addresses: List<String>,
    authorities: String,
    private val credential: (() -> String)?,
) : Https {
    private var address = addresses.random()

    private val client by lazy {
        val trust = trustManager(authorities)
        OkHttpClient.Builder()
            .sslSocketFactory(WithoutResumption(trust), trust)
            .protocols(listOf(Protocol.HTTP_1_1))
            .connectionPool(ConnectionPool(1, IDLE_SECONDS, SECONDS))
            .followRedirects(false)
            .readTimeout(TIMEOUT_SECONDS, SECONDS)
            .build()
    }

    @Synchronized
    override fun send(request: Request): Response {
        val message = okhttp3.Request.Builder().url("https://$address${request.path}").header("User-Agent", "tally")
        credential?.let { message.header("Authorization", "Bearer ${it().trim()}") }
        request.body?.let { message.post(RequestBody.create(MediaType.parse(request.contentType), it)) }
        try {
            client.newCall(message.build()).execute().use { answer ->
                if (!answer.isSuccessful) address = addresses.random()
                // One byte more than Tally takes, so that it sees a response that is too long as too long.
                val body = answer.peekBody(request.maxResponseBytes.toLong() + 1).bytes()
                return Response(answer.code().toUShort(), body)
            }
        } catch (error: IOException) {
            address = addresses.random()
            throw HttpsException.NoResponse(error.toString())
        }
    }
}

/** Trusts the system's certificate authorities, and those in [pem]. */
private fun trustManager(pem: String): X509TrustManager {
    fun managerOf(store: KeyStore?): X509TrustManager {
        val factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm())
        factory.init(store)
        return factory.trustManagers.filterIsInstance<X509TrustManager>().first()
    }
    val system = managerOf(null)
    if (pem.isBlank()) return system
    val own = CertificateFactory.getInstance("X.509").generateCertificates(pem.byteInputStream())
    val store = KeyStore.getInstance(KeyStore.getDefaultType()).apply { load(null) }
    (own + system.acceptedIssuers).forEachIndexed { number, authority -> store.setCertificateEntry("$number", authority) }
    return managerOf(store)
}

/** Gives each socket a TLS context of its own. A session ticket would let a server link two connections of one phone. */
private class WithoutResumption(private val trust: X509TrustManager) : SSLSocketFactory() {
    private fun fresh() = SSLContext.getInstance("TLS").apply { init(null, arrayOf(trust), null) }.socketFactory

    override fun getDefaultCipherSuites(): Array<String> = fresh().defaultCipherSuites

    override fun getSupportedCipherSuites(): Array<String> = fresh().supportedCipherSuites

    override fun createSocket(plain: Socket, host: String, port: Int, autoClose: Boolean): Socket =
        fresh().createSocket(plain, host, port, autoClose)

    override fun createSocket(host: String, port: Int): Socket = fresh().createSocket(host, port)

    override fun createSocket(host: InetAddress, port: Int): Socket = fresh().createSocket(host, port)

    override fun createSocket(host: String, port: Int, from: InetAddress, fromPort: Int): Socket =
        fresh().createSocket(host, port, from, fromPort)

    override fun createSocket(host: InetAddress, port: Int, from: InetAddress, fromPort: Int): Socket =
        fresh().createSocket(host, port, from, fromPort)
}
