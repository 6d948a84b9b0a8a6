// The least that an app needs. Put Events.swift beside it, from `tally sdk generate swift`. See docs/sdk.md.
import Foundation
import TallySdk

@main
struct App {
    static func main() throws {
        let arguments = CommandLine.arguments
        guard arguments.count == 4 else { return print("Give PUBLIC FOLDER CREDENTIAL") }
        let deployment = try Deployment.read(folder: URL(fileURLWithPath: arguments[1]))  // on iOS, in the app's bundle
        let events = try Events(folder: arguments[2], deployment: deployment)  // on iOS, in Application Support
        let issuer = deployment.issuer { arguments[3] }

        try events.tally.optIn()  // only when the user agrees
        events.phone.describe(modelVersion: 1, appVersion: 6, platform: .ios, language: .pt, region: .pt)
        let warning = events.warnings.record(linkCategory: .download, sender: .contact, score: 9)
        events.warnings.recordAction(warning, .reported)

        #if os(iOS)
        try BackgroundTask.start(tally: { events.tally }, issuer: { issuer })
        #else
        // A real app leaves these to the daily work, which keeps them hours apart.
        print(issuer.map { events.tally.fetchTokens(issuer: $0).code } ?? "no issuer")
        let result = events.tally.checkIn()
        print("\(result.code): \(result.detail)")
        try events.tally.history().forEach { print($0.text) }
        #endif
    }
}
