// An upload to the relays of `slow.py`, which must be sent to only one. The argument is a deployment's public folder.
import Foundation
import TallySdk

var files = ["relays.txt": try String(contentsOfFile: "slow.txt", encoding: .utf8)]
for name in deploymentFiles() where files[name] == nil {
    files[name] = try String(contentsOfFile: "\(CommandLine.arguments[1])/\(name)", encoding: .utf8)
}
let upload = Request(path: "/v1/upload", body: Data([1]), contentType: "application/octet-stream", maxResponseBytes: 100)
let sent = try Deployment(files: files).https().send(request: upload).body[0]
precondition(sent == 1, "a slow relay's upload was sent \(sent) times")
