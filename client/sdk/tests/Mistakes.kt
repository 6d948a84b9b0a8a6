// The compiler must refuse each line that is marked, and no other.
import tally.events.*

fun mistakes(events: Events) {
    events.warnings.record(linkCategory = LinkCategory.DOWNLOAD, sender = Sender.CONTACT, score = 9)
    events.warnings.record(LinkCategory.DOWNLOAD, Sender.CONTACT, score = 9, confidense = 934) // refused: a misspelt column
    events.warnings.record(LinkCategory.DOWNLAOD, Sender.CONTACT, score = 9) // refused: a misspelt value
    events.warnings.record(LinkCategory.DOWNLOAD, score = 9) // refused: a missing column
    events.warnings.record(Sender.CONTACT, LinkCategory.DOWNLOAD, score = 9) // refused: another column's value
    events.warnings.record(LinkCategory.DOWNLOAD, Sender.CONTACT, score = "9") // refused: the wrong type
    events.linksScanned.record(score = 9) // refused: another table's column
    events.linkScanned.record() // refused: a misspelt table
}
