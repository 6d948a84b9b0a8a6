package vaults

import android.content.Context
import com.google.android.gms.common.ConnectionResult
import tally.sdk.AndroidVault
import tally.sdk.VaultException

fun main() {
    val (phone, secret) = Context("1111") to "a secret of this phone".toByteArray()
    check(AndroidVault(phone).read() == null)
    AndroidVault(phone).write(secret)
    check(AndroidVault(phone).read().contentEquals(secret)) { "a reinstall lost the secret" }
    check(phone.blockStore.values.none { "secret" in String(it) })
    check(AndroidVault(Context("2222", phone.blockStore)).read() == null) { "the next phone has the secret" }

    fun isUnavailable() = runCatching { AndroidVault(phone).read() }.exceptionOrNull() is VaultException.Unavailable
    phone.playServices = ConnectionResult.SERVICE_UPDATING
    check(isUnavailable()) { "a vault that cannot be read seemed empty" }
    phone.playServices = ConnectionResult.SUCCESS
    phone.blockStore.values.single()[0] = 2
    check(isUnavailable()) { "a newer format seemed empty" }

    phone.playServices = ConnectionResult.SERVICE_MISSING
    AndroidVault(phone).write(secret)
    check(AndroidVault(phone).read() == null)
}
