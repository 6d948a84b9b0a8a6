package tally.sdk

import java.io.ByteArrayOutputStream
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
import kotlin.concurrent.thread
import kotlin.math.abs
import okhttp3.Call
import okhttp3.ConnectionPool
import okhttp3.EventListener
import okhttp3.MediaType
import okhttp3.OkHttpClient
import okhttp3.Protocol
import okhttp3.RequestBody

/**
 * A request has this long, and a second more for each [LEAST_BYTES_PER_SECOND] that arrive. So a slow link gets a large file,
 * and a server cannot hold a request open by trickling.
 */
private const val TIMEOUT_SECONDS = 30L
private const val LEAST_BYTES_PER_SECOND = 16 * 1024

/** Long enough for the requests of one check-in to share a connection, and too short for a retry to find it. */
private const val IDLE_SECONDS = 10L

/** A server has this long to take a connection, unless no other is left to try. */
private const val FAILOVER_SECONDS = 3L

/** A server that has failed a request is tried last for this long. That covers a check-in's retries, and cannot mark the next. */
private const val AVOID_SECONDS = 600L

/** Reads a deployment's files through [readFile], which is given each one's name. On Android it can read assets. */
fun Deployment.Companion.read(readFile: (name: String) -> String) = Deployment(deploymentFiles().associateWith(readFile))

/** Reads a copy of a deployment's `public/` folder. */
fun Deployment.Companion.read(folder: File) = read { name -> File(folder, name).readText() }

/** HTTPS to the servers at which the phone checks in. */
fun Deployment.https(): Https = Connection(servers(), authorities(), credential = null)

/** HTTPS to the issuer, or null if the deployment has none. [credential] is asked for the account's before each request. */
fun Deployment.issuer(credential: () -> String): Https? =
    issuerAddresses().takeIf { it.isNotEmpty() }?.let { Connection(it, authorities(), credential) }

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
    /** The server that answered the last request, and when. */
    private var answered: Pair<String, Long>? = null

    /** When each server last failed a request, oldest first. */
    private val failedAt = LinkedHashMap<String, Long>()

    /** Whether the present call has had a connection. OkHttp may try more than one. */
    private var mayHaveLeft = false

    private val client by lazy {
        val trust = trustManager(authorities)
        OkHttpClient.Builder()
            .sslSocketFactory(WithoutResumption(trust), trust)
            .protocols(listOf(Protocol.HTTP_1_1))
            .connectionPool(ConnectionPool(1, IDLE_SECONDS, SECONDS))
            .followRedirects(false)
            .eventListener(object : EventListener() {
                override fun connectionAcquired(call: Call, connection: okhttp3.Connection) {
                    mayHaveLeft = true
                }
            })
            .readTimeout(TIMEOUT_SECONDS, SECONDS)
            .build()
    }

    @Synchronized
    override fun send(request: Request): Response {
        failedAt.values.retainAll { isWithin(AVOID_SECONDS, it) }
        val current = answered?.takeIf { isWithin(IDLE_SECONDS, it.second) }?.first
        val order = (listOfNotNull(current) + (addresses - failedAt.keys).shuffled() + failedAt.keys).distinct()
        for (address in order.dropLast(1)) {
            try {
                return exchange(request, address, client.newBuilder().connectTimeout(FAILOVER_SECONDS, SECONDS).build())
            } catch (_: HttpsException.NotSent) {
                // The next may take a connection.
            }
        }
        return exchange(request, order.last(), client)
    }

    private fun note(address: String, hasAnswered: Boolean) {
        val now = System.currentTimeMillis()
        answered = if (hasAnswered) address to now else null
        failedAt.remove(address)
        if (!hasAnswered) failedAt[address] = now
    }

    private fun exchange(request: Request, address: String, client: OkHttpClient): Response {
        val message = okhttp3.Request.Builder().url("https://$address${request.path}").header("User-Agent", "tally")
        credential?.invoke()?.trim()?.let { text ->
            // OkHttp would refuse it too, with the credential in its message, and apps log that.
            if (text.any { it !in ' '..'~' }) {
                throw HttpsException.NotSent("the credential has a line break, or another character that no header can hold")
            }
            message.header("Authorization", "Bearer $text")
        }
        request.range?.let { message.header("Range", it) }
        request.body?.let { message.post(RequestBody.create(MediaType.parse(request.contentType), it)) }
        val (call, body) = client.newCall(message.build()) to ByteArrayOutputStream()
        mayHaveLeft = false
        val watcher = thread(isDaemon = true) { cancelIfTooSlow(call, body) }
        try {
            call.execute().use { answer ->
                val (stream, part) = checkNotNull(answer.body()).byteStream() to ByteArray(LEAST_BYTES_PER_SECOND)
                // More than Tally takes, so that it sees a response that is too long as too long.
                while (body.size() <= request.maxResponseBytes.toLong()) {
                    val length = stream.read(part)
                    if (length < 0) break
                    body.write(part, 0, length)
                }
                note(address, answer.isSuccessful)
                return Response(answer.code().toUShort(), body.toByteArray())
            }
        } catch (error: IOException) {
            note(address, hasAnswered = false)
            throw if (mayHaveLeft) HttpsException.NoResponse("$error") else HttpsException.NotSent("$error")
        } finally {
            watcher.interrupt()
        }
    }
}

/** By the wall clock, since a monotonic one stands still while the phone sleeps. */
private fun isWithin(seconds: Long, ofMillis: Long) = abs(System.currentTimeMillis() - ofMillis) < SECONDS.toMillis(seconds)

/** Cancels [call] once it has outlasted the time that [received] has earned it, unless this thread is interrupted first. */
private fun cancelIfTooSlow(call: Call, received: ByteArrayOutputStream) {
    val began = System.nanoTime()
    try {
        while (System.nanoTime() - began < SECONDS.toNanos(TIMEOUT_SECONDS + received.size() / LEAST_BYTES_PER_SECOND)) {
            SECONDS.sleep(1)
        }
        call.cancel()
    } catch (_: InterruptedException) {
        // The call has ended.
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
