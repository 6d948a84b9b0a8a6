// An app's own tests, as the generated Kotlin allows them. They need no server. The argument is a deployment's public folder.
package typed

import java.io.File
import java.nio.file.Files
import tally.events.*
import tally.sdk.*

fun folder(): File = Files.createTempDirectory("phone").toFile()

fun <T> same(found: T, expected: T) = check(found == expected) { "found $found, and expected $expected" }

fun aTestReadsBackWhatTheAppRecorded(events: Events) {
    events.phone.describe(modelVersion = 2, appVersion = 6, Platform.IOS, Language.PT, checkNotNull(Region.of("IN")))
    events.tally.nameDomains(true)
    val first = events.warnings.record(LinkCategory.NEW_DOMAIN, Sender.GROUP, score = 7, linkDomain = "https://a.b.example/c")
    // An unpaired surrogate, which a message can hold and UTF-8 cannot.
    events.warnings.record(LinkCategory.OTHER, Sender.CONTACT, score = 5, confidence = 512, linkDomain = "\uD800")
    events.warnings.recordAction(first, Action.BLOCKED)
    repeat(3) { events.linksScanned.record() }

    same(events.phone.testRow(), PhoneRow(2, 6, Platform.IOS, Language.PT, Region.IN))
    val blocked = WarningsRow(LinkCategory.NEW_DOMAIN, Sender.GROUP, 7, linkDomain = "b.example", action = Action.BLOCKED)
    same(events.warnings.testRows(), listOf(blocked, WarningsRow(LinkCategory.OTHER, Sender.CONTACT, 5, confidence = 512)))
    same(events.linksScanned.testRows().size, 3)
    same(events.scamReports.testRows(), emptyList())
}

fun aRefusedRowThrowsOnlyInTheTest(events: Events) {
    events.warnings.record(LinkCategory.OTHER, Sender.CONTACT, score = 10)
    same(events.tally.recordingErrors().map { it.kind to it.count }, listOf(RecordingErrorKind.REFUSED to 1uL))
    val complaint = runCatching { events.warnings.testRows() }.exceptionOrNull()
    check(complaint is TallyException.Recording && "score must be an integer from 5 to 9" in "$complaint") { "$complaint" }
}

fun awkwardNamesMeanWhatTheSchemaSays(events: awkward.Events) {
    for (value in awkward.String_.entries) {
        events.phone.describe(value)
        same(events.phone.testRow().string, value)
    }
    events.class_.record(in_ = -9_000_000_000, tally_ = awkward.Tally_.NONE)
    same(events.class_.testRows().map { it.in_ to it.tally_ }, listOf(-9_000_000_000 to awkward.Tally_.NONE))
}

fun main(args: Array<String>) {
    val deployment = Deployment.read(File(args[0]))
    val events = Events(folder(), deployment).apply { tally.optIn() }
    aTestReadsBackWhatTheAppRecorded(events)
    aRefusedRowThrowsOnlyInTheTest(events)
    awkwardNamesMeanWhatTheSchemaSays(awkward.Events(folder(), deployment).apply { tally.optIn() })
}
