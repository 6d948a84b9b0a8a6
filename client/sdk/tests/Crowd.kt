// Kotlin phones against a real cluster, through the library's own HTTPS and its one daily call. Each adds one upload, two
// warnings and one report to PT. It prints a line as each is saved, so that the test can break the cluster meanwhile.
//
// Arguments: the deployment's public folder, and one credential for each phone.
package crowd

import java.io.File
import java.util.concurrent.Callable
import java.util.concurrent.Executors
import tally.events.*
import tally.sdk.*
import typed.folder
import typed.same

const val PATIENCE_NANOSECONDS = 180_000_000_000

/** Sends every request, and loses the receipt of each upload. */
class LosingReceipts(private val https: Https) : Https {
    var hasUploaded = false

    override fun send(request: Request): Response {
        if (request.body == null) return https.send(request)
        hasUploaded = true
        https.send(request)
        throw HttpsException.NoResponse("the receipt was lost")
    }
}

fun <T> persist(attempt: () -> T, isDone: (T) -> Boolean): T {
    val began = System.nanoTime()
    while (true) {
        val result = attempt()
        if (isDone(result)) return result
        check(System.nanoTime() - began < PATIENCE_NANOSECONDS) { "it never happened: $result" }
        Thread.sleep(100)
    }
}

fun checkInNow(tally: Tally, issuer: Https): DailyWork {
    tally.testMakeCheckInDue()
    return tally.doDailyWork(issuer).also { same(it.tokens, null) }
}

fun live(deployment: Deployment, credential: String) {
    val folder = folder()
    val (lossy, issuer) = LosingReceipts(deployment.https()) to checkNotNull(deployment.issuer { credential })
    val wrapped = checkNotNull(deployment.issuer { "wrapped\nsecret" })
    val refusal = "${runCatching { wrapped.send(Request("/", null, "", 0u)) }.exceptionOrNull()}"
    check("line break" in refusal && "secret" !in refusal) { "AP84: $refusal" }
    val events = Events(folder, deployment, lossy)
    events.tally.optIn()
    events.tally.testBackdateInstallation()
    val first = events.tally.doDailyWork(issuer)
    check(first.tokens != null && first.checkIn == null && first.secondsUntilNextRun > 0u) { "a first launch did $first" }
    if (first.tokens?.code != "stocked") {
        // The daily work must be done with today's fetch. Otherwise, late in a token's days, it makes one beside the check-in.
        val last = persist({ events.tally.doDailyWork(issuer).tokens }) { it == null || it.code == "stocked" }
        // Only a phone that holds today's token is told `busy`.
        if (last == null) persist({ events.tally.fetchTokens(issuer) }) { it.code in setOf("stocked", "busy") }
    }

    events.phone.describe(modelVersion = 2, appVersion = 6, Platform.ANDROID, Language.PT, Region.PT)
    val warnings = List(3) { events.warnings.record(LinkCategory.SHORTENER, Sender.STRANGER, score = 7) }
    events.warnings.recordAction(warnings[0], Action.REPORTED)
    events.tally.testSettleWarnings()
    val lost = persist({ checkInNow(events.tally, issuer) }) { lossy.hasUploaded }
    check(lost.checkIn?.code == "unanswered" && lost.secondsUntilNextRun <= 900u) { "a lost receipt gave $lost" }
    events.tally.close()

    Events(folder, deployment).tally.use { tally ->
        val saved = persist({ checkInNow(tally, issuer) }) { it.checkIn?.outcome != Outcome.RETRY }
        same(saved.checkIn?.code, "saved")
        // The relay may have been killed between the receipt and the download.
        if (saved.problem == null) same(tally.loadModel().version, 2u)
        val counts = tally.history().map { upload -> upload.delivery to upload.jobs.flatMap { it.counts } }
        same(counts, listOf(Delivery.SAVED to listOf("model_version 2, region PT: warnings 2, reported 1")))
    }
    println("saved")
}

fun main(args: Array<String>) {
    val deployment = Deployment.read(File(args[0]))
    // A check-in spends most of its time waiting.
    val pool = Executors.newFixedThreadPool(40) { Thread(it).apply { isDaemon = true } }
    args.drop(1).map { pool.submit(Callable { live(deployment, it) }) }.forEach { it.get() }
}
