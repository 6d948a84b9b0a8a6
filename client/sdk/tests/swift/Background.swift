// The background task against a deployment. The arguments are its public folder and a credential.
import BackgroundTasks
import Example
import Foundation
import TallySdk

let (hasUploaded, never) = (DispatchSemaphore(value: 0), DispatchSemaphore(value: 0))

/// The first upload arrives, and its receipt never does.
final class Stalling: Https, @unchecked Sendable {
    let https: Https, stall: () -> Void
    var uploads: [Data] = []
    var works: [DailyWork] = []
    var parts: [UInt16] = []
    init(_ https: Https, stall: @escaping @Sendable () -> Void) { (self.https, self.stall) = (https, stall) }

    func send(request: Request) throws -> Response {
        let response = try https.send(request: request)
        if request.range != nil { parts.append(response.status) }
        if let body = request.body {
            uploads.append(body)
            if uploads.count == 1 { stall() }
        }
        return response
    }
}

let (deployment, credential) = (try Deployment.read(folder: URL(fileURLWithPath: CommandLine.arguments[1])), CommandLine.arguments[2])
let seen = Stalling(deployment.https()) { [hasUploaded, never] in
    hasUploaded.signal()
    never.wait()
}
let events = try Events(folder: NSTemporaryDirectory() + "/background", deployment: deployment, https: seen)
let (tally, system) = (events.tally, BGTaskScheduler.shared)
try tally.optIn()
try tally.testBackdateInstallation()
events.phone.describe(modelVersion: 1, appVersion: 6, platform: .ios, language: .pt, region: .pt)
events.warnings.record(linkCategory: .download, sender: .contact, score: 9)
try BackgroundTask.start(
    tally: { [tally] in tally }, accountId: { "zoe" },
    issuer: { [deployment, credential] in deployment.issuer { credential } },
    done: { [seen] in seen.works.append(try! $0.get()) })

system.launch().completed.wait()
try tally.testMakeCheckInDue()
let expiring = system.launch()
precondition(hasUploaded.wait(timeout: .now() + 300) == .success, "\(seen.works)")
expiring.expirationHandler!()
expiring.completed.wait()
precondition(system.pending!.earliestBeginDate!.timeIntervalSinceNow <= 60)
try tally.testMakeCheckInDue()
system.launch().completed.wait()

precondition(seen.works.map { ($0.checkIn ?? $0.tokens)?.code } == ["stocked", "stopped", "saved"], "\(seen.works)")
precondition(seen.uploads.count == 2 && seen.uploads[0] == seen.uploads[1] && system.pending != nil)
let model = try tally.loadModel()
precondition(model.files.count == 1 && seen.parts == [206, 206, 206], "\(seen.parts)")
try tally.history().forEach { print($0.text) }

// Nothing listens on this port.
var files = try Dictionary(uniqueKeysWithValues: deploymentFiles().map { ($0, try String(contentsOfFile: CommandLine.arguments[1] + "/" + $0, encoding: .utf8)) })
files["relays.txt"] = deployment.servers()[0].split(separator: ":")[0] + ":1"
do {
    _ = try Deployment(files: files).https().send(request: Request(path: "/v1/upload", body: Data([1]), contentType: "a/b", maxResponseBytes: 1))
    preconditionFailure("a closed port answered")
} catch HttpsError.NotSent {}
