// The least that an app needs. It takes the same commands as app.py. See docs/sdk.md.

import java.io.File
import kotlin.system.exitProcess
import tally.events.* // made by `tally sdk generate kotlin`
import tally.sdk.*

fun describe(events: Events) {
    events.tally.optIn() // only when the user agrees; until then, nothing is recorded or sent
    // The daily work keeps the model fresh, but the first launch has none.
    val model = try { events.tally.loadModel() } catch (_: TallyException.Model) { events.tally.updateModel() }
    events.phone.describe(model.version.toInt(), appVersion = 6, Platform.ANDROID, Language.PT, Region.PT)
    events.tally.nameDomains(true) // only if the user has agreed
}

/** Nothing here touches the network: a request made now would tell the operator that there was a warning. */
fun warn(events: Events) {
    events.linksScanned.record()
    // The phone keeps only parcel-fee.example of this link, and only if the user has agreed to that.
    val link = "https://zoe.parcel-fee.example/pay"
    val warning = events.warnings.record(LinkCategory.DOWNLOAD, Sender.CONTACT, score = 9, confidence = 934, linkDomain = link)
    events.warnings.recordAction(warning, Action.REPORTED)
    events.scamReports.record(LinkCategory.DOWNLOAD, Sender.CONTACT, Warned.YES)
}

fun show(result: CheckIn) = println("${result.code}: ${result.detail}")

fun usage(): Nothing {
    System.err.println("Give PUBLIC FOLDER, and then: warn, daily-work CREDENTIAL, fetch-tokens CREDENTIAL or check-in")
    exitProcess(2)
}

fun main(args: Array<String>) {
    if (args.size < 3) usage()
    val deployment = Deployment.read(File(args[0]))
    val events = Events(File(args[1]), deployment) // on Android, add `vault = AndroidVault(context)`
    val (tally, account) = events.tally to deployment.issuer { args[3] }
    if (args[2] != "warn") describe(events)
    when (args[2]) {
        "warn" -> warn(events)
        "daily-work" -> {
            val work = tally.doDailyWork(account)
            listOfNotNull(work.tokens, work.checkIn).forEach(::show)
            println("Run this again in ${work.secondsUntilNextRun} s.")
        }
        "fetch-tokens" -> show(tally.fetchTokens(account ?: usage()))
        "check-in" -> {
            show(tally.checkIn())
            tally.history().forEach { println(it.text) }
        }
        else -> usage()
    }
    tally.flush() // because this process ends here
    // Recording never throws, so a refused row shows only here. These are for the developer: never send them anywhere.
    tally.recordingErrors().forEach { System.err.println(it.message) }
}
