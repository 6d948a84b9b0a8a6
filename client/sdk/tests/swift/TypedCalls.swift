// An app's own tests, as the generated Swift allows them. `inside` runs them. With -D MISTAKES, the compiler must
// refuse each line that is marked. The argument is a deployment's public folder.
import Foundation
import TallySdk
import Awkward
import Example

final class Offline: Https {
    func send(request: Request) throws -> Response { throw HttpsError.NoResponse(why: "offline") }
}

func folder() -> String { NSTemporaryDirectory() + "/" + UUID().uuidString }

let files = try deploymentFiles().map { ($0, try String(contentsOfFile: CommandLine.arguments[1] + "/" + $0, encoding: .utf8)) }
let deployment = try Deployment(files: Dictionary(uniqueKeysWithValues: files))
let events = try Example.Events(folder: folder(), deployment: deployment, https: Offline())

try events.tally.optIn()
events.phone.describe(modelVersion: 2, appVersion: 6, platform: .ios, language: .pt, region: .in_)
try events.tally.nameDomains(on: true)
let first = events.warnings.record(linkCategory: .newDomain, sender: .group, score: 7, linkDomain: "https://a.b.example/c")
events.warnings.recordAction(first, .blocked)
events.linksScanned.record()

let (phone, warnings, scans) = try (events.phone.testRow(), events.warnings.testRows(), events.linksScanned.testRows())
precondition(phone.region.rawValue == "IN" && scans.count == 1 && warnings.count == 1)
precondition(warnings[0].linkDomain == "b.example" && warnings[0].action == .blocked && warnings[0].confidence == nil)
precondition(events.tally.checkIn().detail == "the front did not answer (offline)")

events.warnings.record(linkCategory: .other, sender: .contact, score: 10)
precondition(events.tally.recordingErrors().map(\.kind) == [.refused] && (try? events.warnings.testRows()) == nil)

let awkward = try Awkward.Events(folder: folder(), deployment: deployment, https: Offline())
try awkward.tally.optIn()
for value in Awkward.Events.String_.allCases {
    awkward.phone.describe(string: value)
    precondition((try? awkward.phone.testRow().string) == value)
}
awkward.class_.record(in_: -9_000_000_000, tally_: .none_)
precondition((try? awkward.class_.testRows().map(\.tally_)) == [.none_])

#if MISTAKES
events.warnings.record(linkCategory: .download, sender: .contact, score: 9, confidense: 934) // refused: a misspelt column
events.warnings.record(linkCategory: .downlaod, sender: .contact, score: 9) // refused: a misspelt value
events.warnings.record(linkCategory: .download, score: 9) // refused: a missing column
#endif
