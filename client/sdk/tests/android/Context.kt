// The files beside Vaults.kt stand in for the little of Android and of Google Play services that AndroidVault.kt calls.
package android.content

/** A whole phone. */
class Context(val androidId: String, val blockStore: MutableMap<String, ByteArray> = mutableMapOf()) {
    var playServices = 0
    val applicationContext get() = this
    val contentResolver get() = this
}
