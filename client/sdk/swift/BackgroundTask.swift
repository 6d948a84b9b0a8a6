#if canImport(BackgroundTasks) && !os(macOS)
import BackgroundTasks
import Foundation

/// Runs the daily work when it is due and the system allows. `Info.plist` must have `fetch` under `UIBackgroundModes`, and
/// `tally.daily-work` under `BGTaskSchedulerPermittedIdentifiers`.
public enum BackgroundTask {
    private static let identifier = "tally.daily-work"
    /// The system gives about 30, and a run takes a few to stop.
    private static let deadlineSeconds: UInt32 = 24
    private static let secondsAfterAnError: UInt64 = 900

    /// Call it once, before the app has finished launching. It throws if `Info.plist` does not permit the task. No closure is called on the main thread.
    /// - Parameter tally: The process's one Tally. If it throws, the work is tried again later.
    /// - Parameter accountId: As for `nameAccount`: an id of the account that never changes, or nil if nobody is signed in.
    /// - Parameter issuer: As for `doDailyWork`: nil if the deployment has no issuer, or nobody is signed in.
    /// - Parameter done: Is told what each run did, and if one cannot be scheduled. If a check-in's outcome is `report`, tell the app's maker.
    public static func start(
        tally: @escaping @Sendable () throws -> Tally,
        accountId: @escaping @Sendable () -> String?,
        issuer: @escaping @Sendable () throws -> Https?,
        alwaysUpdateModel: Bool = false,
        done: @escaping @Sendable (Result<DailyWork, Error>) -> Void = { _ in }
    ) throws {
        // A request replaces any earlier one.
        let schedule: @Sendable (UInt64) -> Void = { seconds in
            let request = BGAppRefreshTaskRequest(identifier: identifier)
            request.earliestBeginDate = Date(timeIntervalSinceNow: TimeInterval(seconds))
            do { try BGTaskScheduler.shared.submit(request) } catch { done(.failure(error)) }
        }
        let isPermitted = BGTaskScheduler.shared.register(forTaskWithIdentifier: identifier, using: nil) { launched in
            nonisolated(unsafe) let task = launched
            let cancellation = Cancellation()
            task.expirationHandler = { cancellation.cancel() }
            // First, since the app may be killed during the work.
            schedule(secondsAfterAnError)
            // The handler of expiry is called on the present queue.
            Thread.detachNewThread {
                let work = Result {
                    let opened = try tally()
                    accountId().map { opened.nameAccount(name: $0) }
                    return try opened.doDailyWork(
                        issuer: issuer(), alwaysUpdateModel: alwaysUpdateModel, deadlineSeconds: deadlineSeconds, cancellation: cancellation)
                }
                let seconds = try? work.get().secondsUntilNextRun
                seconds.map(schedule)
                done(work)
                task.setTaskCompleted(success: seconds != nil)
            }
        }
        guard isPermitted else { throw TallyError.Deployment(message: "add \(identifier) to BGTaskSchedulerPermittedIdentifiers in Info.plist") }
        BGTaskScheduler.shared.getPendingTaskRequests { pending in
            if !pending.contains(where: { $0.identifier == identifier }) { schedule(0) }
        }
    }
}
#endif
