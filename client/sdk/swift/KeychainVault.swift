import Foundation

#if canImport(Security) && !os(macOS)
import Security

/// The vault that `Events` uses unless it is given another.
public func systemVault() -> Vault? { KeychainVault() }

/// Keeps the recovery secret in the keychain, which outlasts an uninstall. It is never synced, and no other device can restore it.
public final class KeychainVault: Vault {
    public init() {}

    private var item: [String: Any] {
        [
            kSecClass as String: kSecClassGenericPassword,
            kSecAttrService as String: "tally.recovery",
            // Apps of one maker may share a keychain.
            kSecAttrAccount as String: Bundle.main.bundleIdentifier ?? "",
            kSecAttrSynchronizable as String: false,
        ]
    }

    public func read() throws -> Data? {
        var query = item
        query[kSecReturnData as String] = true
        var found: CFTypeRef?
        let status = SecItemCopyMatching(query as CFDictionary, &found)
        if status == errSecItemNotFound { return nil }
        try check(status)
        return found as? Data
    }

    public func write(bytes: Data) throws {
        let contents: [String: Any] = [
            kSecValueData as String: bytes,
            // Background tasks run while the phone is locked.
            kSecAttrAccessible as String: kSecAttrAccessibleAfterFirstUnlockThisDeviceOnly,
        ]
        var status = SecItemUpdate(item as CFDictionary, contents as CFDictionary)
        if status == errSecItemNotFound {
            status = SecItemAdd(item.merging(contents) { $1 } as CFDictionary, nil)
        }
        try check(status)
    }

    private func check(_ status: OSStatus) throws {
        if status != errSecSuccess { throw VaultError.Unavailable(why: "the keychain's status is \(status)") }
    }
}
#else
/// A computer needs none: Tally keeps the recovery secret in the user's home.
public func systemVault() -> Vault? { nil }
#endif
