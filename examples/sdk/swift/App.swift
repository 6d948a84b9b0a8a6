// The least that an app needs. Put Events.swift beside it, from `tally sdk generate swift`. See docs/sdk.md.
import Foundation
import TallySdk

@main
struct App {
    static func main() throws {
        // On iOS the first is in the app's bundle, the second in Application Support, and the others come from your own sign-in.
        let given = CommandLine.arguments
        guard given.count == 5 else { return print("Give PUBLIC FOLDER ACCOUNT CREDENTIAL") }
        let deployment = try Deployment.read(folder: URL(fileURLWithPath: given[1]))
        let events = try Events(folder: given[2], deployment: deployment)
        let issuer = deployment.issuer { given[4] }

        try events.tally.optIn()  // only when the user agrees
        events.phone.describe(modelVersion: 1, appVersion: 6, platform: .ios, language: .pt, region: .pt)
        events.warnings.record(linkCategory: .download, sender: .contact, score: 9)

        #if os(iOS)
        try BackgroundTask.start(tally: { events.tally }, accountId: { given[3] }, issuer: { issuer })
        #else
        // To see it work at once. The background task keeps the fetch and the check-in well apart.
        events.tally.nameAccount(name: given[3])
        print(issuer.map { events.tally.fetchTokens(issuer: $0).detail } ?? "there is no issuer")
        print(events.tally.checkIn().detail)
        #endif
    }
}
