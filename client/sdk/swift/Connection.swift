import Foundation

#if canImport(FoundationNetworking)
import FoundationNetworking
#endif

/// A request has this long, and a second more for each so many bytes that arrive. So a slow link gets a large file, and a server
/// cannot hold a request open by trickling.
private let timeoutSeconds = 30
private let leastBytesPerSecond = 16 * 1024
/// In place of that, until a server shows that it has taken the connection, while another is left that has not failed. URLSession has no
/// limit for connecting alone.
private let failoverSeconds = 8
/// Long enough for the requests of one check-in to share a connection, and too short for a retry to find it.
private let idleSeconds: TimeInterval = 10
/// A server that has failed a request is tried last for this long.
private let avoidSeconds: TimeInterval = 600

extension Deployment {
    /// Reads a copy of a deployment's `public/` folder.
    public static func read(folder: URL) throws -> Deployment {
        let files = try deploymentFiles().map { ($0, String(decoding: try Data(contentsOf: folder.appendingPathComponent($0)), as: UTF8.self)) }
        return try Deployment(files: Dictionary(uniqueKeysWithValues: files))
    }

    /// HTTPS to the servers at which the phone checks in.
    public func https() -> Https { Connection(servers(), authorities(), credential: nil) }

    /// HTTPS to the issuer, if the deployment has one. `credential` is asked for the account's before each request.
    public func issuer(credential: @escaping @Sendable () throws -> String) -> Https? {
        issuerAddresses().isEmpty ? nil : Connection(issuerAddresses(), authorities(), credential: credential)
    }
}

/// HTTPS that does not name the phone. It keeps no cookie and no cache, and each check-in has a session, and so TLS tickets, of its own.
private final class Connection: Https, @unchecked Sendable {
    private let addresses: [String]
    private let authorities: String
    private let credential: (@Sendable () throws -> String)?
    /// Guards all that follows.
    private let turn = NSLock()
    private var kept: (link: Link, since: Date)?
    private var failedAt: [String: Date] = [:]

    init(_ addresses: [String], _ authorities: String, credential: (@Sendable () throws -> String)?) {
        (self.addresses, self.authorities, self.credential) = (addresses, authorities, credential)
    }

    func send(request: Request) throws -> Response {
        let credential = try credential?().trimmingCharacters(in: .whitespacesAndNewlines)
        guard credential?.unicodeScalars.allSatisfy({ (" "..."~").contains($0) }) ?? true else {
            throw HttpsError.NotSent(why: "the credential has a line break, or another character that no header can hold")
        }
        turn.lock()
        defer { turn.unlock() }
        failedAt = failedAt.filter { abs($0.value.timeIntervalSinceNow) < avoidSeconds }
        var reusable = kept.flatMap { abs($0.since.timeIntervalSinceNow) < idleSeconds ? $0.link : nil }
        kept = nil
        let others = addresses.filter { $0 != reusable?.address }.shuffled()
        let order = [reusable?.address].compactMap { $0 } + others.sorted { failedAt[$0] ?? .distantPast < failedAt[$1] ?? .distantPast }
        var (mayHaveLeft, why) = (reusable != nil, "")
        for (place, address) in order.enumerated() {
            let link = reusable ?? Link(address, authorities)
            let hasAnother = reusable == nil && order[(place + 1)...].contains { failedAt[$0] == nil }
            reusable = nil
            do {
                let response = try link.exchange(request, credential, secondsToConnect: hasAnother ? failoverSeconds : timeoutSeconds)
                if [200, 206].contains(response.status) { kept = (link, Date()) } else { failedAt[address] = Date() }
                return response
            } catch {
                let neverConnected: [URLError.Code?] = [.badURL, .cannotConnectToHost, .cannotFindHost, .dnsLookupFailed]
                // The network can also go in the middle of a request.
                let offline: [URLError.Code?] = [.notConnectedToInternet, .internationalRoamingOff, .dataNotAllowed]
                let code = (error as? URLError)?.code
                mayHaveLeft = mayHaveLeft || link.hasConnected || !(neverConnected + offline).contains(code)
                (failedAt[address], why) = (Date(), error.localizedDescription)
            }
        }
        throw mayHaveLeft ? HttpsError.NoResponse(why: why) : HttpsError.NotSent(why: why)
    }
}

/// A session with one server, for one request at a time. It is not used again after an error.
private final class Link {
    let address: String
    private let reader: Reader
    private let session: URLSession
    private var task: URLSessionDataTask?
    var hasConnected: Bool { task?.hasConnected ?? false }

    init(_ address: String, _ authorities: String) {
        let settings = URLSessionConfiguration.ephemeral
        (settings.httpCookieStorage, settings.urlCache, settings.urlCredentialStorage) = (nil, nil, nil)
        settings.httpShouldSetCookies = false
        self.address = address
        reader = Reader(authorities)
        session = URLSession(configuration: settings, delegate: reader, delegateQueue: nil)
    }

    deinit {
        session.invalidateAndCancel()
        #if canImport(FoundationNetworking)
        // On Debian 13, Swift 6.0.3 aborts the process when a session that has been used is freed.
        _ = Unmanaged.passRetained(session)
        #endif
    }

    func exchange(_ request: Request, _ credential: String?, secondsToConnect: Int) throws -> Response {
        guard let url = URL(string: "https://\(address)\(request.path)") else { throw URLError(.badURL) }
        var message = URLRequest(url: url)
        // By default these two tell the app, the system's version and the user's languages.
        message.allHTTPHeaderFields = ["User-Agent": "tally", "Accept-Language": "*"]
        message.setValue(credential.map { "Bearer \($0)" }, forHTTPHeaderField: "Authorization")
        message.setValue(request.range, forHTTPHeaderField: "Range")
        if let body = request.body {
            (message.httpMethod, message.httpBody) = ("POST", body)
            message.setValue(request.contentType, forHTTPHeaderField: "Content-Type")
        }
        let task = session.dataTask(with: message)
        self.task = task
        return try reader.read(task, most: request.maxResponseBytes, secondsToConnect: secondsToConnect)
    }
}

private extension URLSessionTask {
    /// Whether that is certain. A GET shows nothing until it is answered.
    var hasConnected: Bool { countOfBytesSent > 0 || response != nil }
}

private final class Reader: NSObject, URLSessionDataDelegate, @unchecked Sendable {
    private let authorities: String
    /// Guards all that follows.
    private let changed = NSCondition()
    private var body = Data()
    private var ending: Result<Void, Error>?

    init(_ authorities: String) { self.authorities = authorities }

    func read(_ task: URLSessionDataTask, most: UInt64, secondsToConnect: Int) throws -> Response {
        changed.withLock { (body, ending) = (Data(), nil) }
        let began = Date()
        task.resume()
        return try changed.withLock {
            while ending == nil {
                guard body.count <= most else { throw URLError(.dataLengthExceedsMaximum) }
                let seconds = task.hasConnected ? timeoutSeconds + body.count / leastBytesPerSecond : secondsToConnect
                guard Date() < began + TimeInterval(seconds) else { throw URLError(.timedOut) }
                _ = changed.wait(until: began + TimeInterval(seconds))
            }
            try ending?.get()
            return Response(status: UInt16(clamping: (task.response as? HTTPURLResponse)?.statusCode ?? 0), body: body)
        }
    }

    func urlSession(_: URLSession, dataTask: URLSessionDataTask, didReceive data: Data) {
        changed.withLock { body.append(data) }
        changed.signal()
    }

    func urlSession(_: URLSession, task: URLSessionTask, didCompleteWithError error: Error?) {
        changed.withLock { ending = error.map { .failure($0) } ?? .success(()) }
        changed.signal()
    }

    func urlSession(
        _: URLSession, task: URLSessionTask, willPerformHTTPRedirection: HTTPURLResponse, newRequest: URLRequest,
        completionHandler: @escaping @Sendable (URLRequest?) -> Void
    ) {
        completionHandler(nil)
    }

    // Trusts the deployment's own authorities besides the system's. Foundation for Linux has no way to.
    #if canImport(Security)
    func urlSession(
        _: URLSession, didReceive challenge: URLAuthenticationChallenge,
        completionHandler: @escaping @Sendable (URLSession.AuthChallengeDisposition, URLCredential?) -> Void
    ) {
        let own = authorities.components(separatedBy: "-----")
            .compactMap { Data(base64Encoded: $0, options: .ignoreUnknownCharacters) }
            .compactMap { SecCertificateCreateWithData(nil, $0 as CFData) }
        guard let trust = challenge.protectionSpace.serverTrust, !own.isEmpty,
            SecTrustSetAnchorCertificates(trust, own as CFArray) == errSecSuccess,
            SecTrustSetAnchorCertificatesOnly(trust, false) == errSecSuccess, SecTrustEvaluateWithError(trust, nil)
        else { return completionHandler(.performDefaultHandling, nil) }
        completionHandler(.useCredential, URLCredential(trust: trust))
    }
    #endif
}
