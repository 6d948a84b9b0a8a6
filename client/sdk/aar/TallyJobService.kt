package tally.sdk

import android.app.job.JobInfo
import android.app.job.JobParameters
import android.app.job.JobScheduler
import android.app.job.JobService
import android.content.ComponentName
import android.content.Context
import android.util.Log
import java.util.concurrent.atomic.AtomicReference
import kotlin.concurrent.thread

/** The system gives a job ten minutes. */
private const val DEADLINE_SECONDS = 540u
private const val SPARE_SECONDS = 300u
private const val SECONDS_AFTER_AN_ERROR = 900L

/** What the app's `Application` implements, so that Tally can work while the app is closed. None of it is called on the main thread. */
interface TallyApp {
    /** The process's one Tally. If this throws, the work is tried again later. */
    val tally: Tally

    /** As for [Tally.nameAccount]: an id of the account that never changes, or null if nobody is signed in. */
    val accountId: String?

    /** As for [Tally.doDailyWork]: null if the deployment has no issuer, or nobody is signed in. */
    fun issuer(): Https?

    /** As for [Tally.doDailyWork]. */
    val alwaysUpdateModel: Boolean get() = false

    /** Is told what each run did. If a check-in's outcome is [Outcome.REPORT], tell the app's maker. */
    fun onDailyWork(work: DailyWork) {}
}

/** Runs the daily work whenever it is due and there is a network. The library's manifest declares it. */
class TallyJobService : JobService() {
    /** Of the run that is under way. Whoever takes it away sees to the next run. */
    private val running = AtomicReference<Cancellation?>()

    override fun onStartJob(parameters: JobParameters?): Boolean {
        val cancellation = Cancellation().also(running::set)
        thread(name = "tally-daily-work") {
            val seconds = work(cancellation)
            // This replaces the job that is running, and so ends it. To finish that first would leave a moment with no job.
            if (running.compareAndSet(cancellation, null) && !schedule(this, seconds)) jobFinished(parameters, true)
        }
        return true
    }

    /** If a run is cut short, the system repeats it. */
    override fun onStopJob(parameters: JobParameters?): Boolean = running.getAndSet(null)?.also { it.cancel() } != null

    /** Returns the seconds until the next run. */
    private fun work(cancellation: Cancellation): Long = try {
        val app = applicationContext as TallyApp
        app.accountId?.let(app.tally::nameAccount)
        val work = app.tally.doDailyWork(app.issuer(), app.alwaysUpdateModel, SPARE_SECONDS, DEADLINE_SECONDS, cancellation)
        app.onDailyWork(work)
        work.secondsUntilNextRun.toLong()
    } catch (error: Exception) {
        Log.w("Tally", "the daily work failed, and will be tried again", error)
        SECONDS_AFTER_AN_ERROR
    }

    companion object {
        /** The app must give no other job this id. */
        const val JOB_ID = 0x7A117

        /** Call it in `Application.onCreate`. It does nothing if a run is scheduled already. */
        @JvmStatic
        fun <App> start(app: App) where App : Context, App : TallyApp {
            if (scheduler(app).allPendingJobs.none { it.id == JOB_ID }) schedule(app, 0)
        }

        /** One run at a time, since a periodic job would keep to one time of day. */
        private fun schedule(context: Context, seconds: Long): Boolean {
            val job = JobInfo.Builder(JOB_ID, ComponentName(context, TallyJobService::class.java))
                .setMinimumLatency(seconds * 1000)
                .setRequiredNetworkType(JobInfo.NETWORK_TYPE_ANY)
                .setPersisted(true)
            return scheduler(context).schedule(job.build()) > JobScheduler.RESULT_FAILURE
        }

        private fun scheduler(context: Context) = context.getSystemService(Context.JOB_SCHEDULER_SERVICE) as JobScheduler
    }
}
