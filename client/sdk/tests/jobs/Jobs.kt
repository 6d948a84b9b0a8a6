// The example app and the AAR's classes on the JVM, against a deployment. The arguments are its public folder and a credential.
package jobs

import com.example.App
import java.util.concurrent.TimeUnit.MINUTES
import tally.sdk.Delivery
import tally.sdk.TallyJobService

/** As in `sdk_packages.rs`. */
private const val MODEL_BYTES = 700_000

fun main(args: Array<String>) {
    val app = App().apply {
        accountId = "zoe"
        credential = args[1]
    }
    Phone.application = app
    Phone.publicFolder = args[0]
    val (jobs, service) = Phone.jobs to TallyJobService()
    repeat(2) { app.onCreate() }
    check(jobs.size == 1 && jobs.take().run { minLatencyMillis == 0L && isPersisted })

    fun run(): Long {
        check(service.onStartJob(null))
        val next = checkNotNull(jobs.poll(10, MINUTES)) { "no run follows" }
        check(!service.onStopJob(null)) { "a run that had ended asked to be repeated" }
        return next.minLatencyMillis / 1000
    }
    app.userAgreed()
    app.tally.testBackdateInstallation()
    app.warned()
    check(run() > 900) { "the fetch of tokens failed, or the check-in follows it closely" }

    // The system stops a run before its check-in can have left.
    app.tally.testMakeCheckInDue()
    service.onStartJob(null)
    check(service.onStopJob(null))
    Thread.getAllStackTraces().keys.filter { it.name == "tally-daily-work" }.forEach { it.join() }
    check(jobs.isEmpty() && app.tally.history().isEmpty() && app.events.warnings.testRows().size == 1)

    app.tally.testMakeCheckInDue()
    check(run() <= 48 * 3600 && app.tally.history().single().delivery == Delivery.SAVED)
    check(app.tally.loadModel().files.values.single().size == MODEL_BYTES)
    println(app.tally.history().single().text)
}
