// Stands in for the little of Apple's framework that BackgroundTask.swift calls.
import Foundation

public class BGTaskRequest {
    public let identifier: String
    public var earliestBeginDate: Date?
    public init(identifier: String) { self.identifier = identifier }
}

public final class BGAppRefreshTaskRequest: BGTaskRequest {}

public final class BGTask {
    public var expirationHandler: (() -> Void)?
    public let completed = DispatchSemaphore(value: 0)
    public func setTaskCompleted(success: Bool) { completed.signal() }
}

public final class BGTaskScheduler {
    nonisolated(unsafe) public static let shared = BGTaskScheduler()
    public var pending: BGTaskRequest?
    private var handler: ((BGTask) -> Void)?

    public func register(forTaskWithIdentifier: String, using: DispatchQueue?, launchHandler: @escaping (BGTask) -> Void) -> Bool {
        handler = launchHandler
        return true
    }

    public func submit(_ request: BGTaskRequest) throws { pending = request }

    public func getPendingTaskRequests(completionHandler: @escaping ([BGTaskRequest]) -> Void) { completionHandler([pending].compactMap { $0 }) }

    public func launch() -> BGTask {
        precondition(pending != nil, "no run is scheduled")
        let task = BGTask()
        pending = nil
        handler!(task)
        return task
    }
}
