// Add this file to an Android app, with com.google.android.gms:play-services-auth-blockstore 16.2 or later. See docs/sdk.md.
package tally.sdk

import android.content.Context
import android.provider.Settings
import com.google.android.gms.auth.blockstore.Blockstore
import com.google.android.gms.auth.blockstore.RetrieveBytesRequest
import com.google.android.gms.auth.blockstore.StoreBytesData
import com.google.android.gms.common.ConnectionResult
import com.google.android.gms.common.GoogleApiAvailability
import com.google.android.gms.tasks.Task
import com.google.android.gms.tasks.Tasks
import java.security.MessageDigest
import java.util.concurrent.TimeUnit.SECONDS
import javax.crypto.AEADBadTagException
import javax.crypto.Cipher
import javax.crypto.spec.GCMParameterSpec
import javax.crypto.spec.SecretKeySpec

private const val NAME = "tally.recovery"
private const val FORMAT: Byte = 1
private const val NONCE_BYTES = 12
private const val TAG_BYTES = 16
private const val TIMEOUT_SECONDS = 10L

/**
 * Keeps the recovery secret in Block Store, which outlasts an uninstall, and never in the cloud.
 *
 * Block Store also moves to a user's next phone. So the secret is encrypted under `ANDROID_ID`, which differs there, and the vault is
 * then empty. On a phone without Google Play services it keeps nothing.
 */
class AndroidVault(context: Context) : Vault {
    private val context = context.applicationContext

    override fun read(): ByteArray? {
        if (lacksPlayServices()) return null
        val request = RetrieveBytesRequest.Builder().setKeys(listOf(NAME)).build()
        val kept = await(Blockstore.getClient(context).retrieveBytes(request)).blockstoreDataMap[NAME]?.bytes
        if (kept == null || kept.size < 1 + NONCE_BYTES + TAG_BYTES) return null
        if (kept[0] != FORMAT) throw VaultException.Unavailable("a newer version of Tally wrote the vault; update the app")
        val cipher = cipher().apply { init(Cipher.DECRYPT_MODE, key(), GCMParameterSpec(8 * TAG_BYTES, kept, 1, NONCE_BYTES)) }
        return try {
            cipher.doFinal(kept.copyOfRange(1 + NONCE_BYTES, kept.size))
        } catch (_: AEADBadTagException) {
            null
        }
    }

    override fun write(bytes: ByteArray) {
        if (lacksPlayServices()) return
        val cipher = cipher().apply { init(Cipher.ENCRYPT_MODE, key()) }
        val sealed = byteArrayOf(FORMAT) + cipher.iv + cipher.doFinal(bytes)
        val data = StoreBytesData.Builder().setKey(NAME).setBytes(sealed).setShouldBackupToCloud(false).build()
        await(Blockstore.getClient(context).storeBytes(data))
    }

    /** While they are only being updated, the vault must throw: to seem empty would cost the phone its secret. */
    private fun lacksPlayServices() = GoogleApiAvailability.getInstance().isGooglePlayServicesAvailable(context) !in
        setOf(ConnectionResult.SUCCESS, ConnectionResult.SERVICE_UPDATING)

    private fun cipher() = Cipher.getInstance("AES/GCM/NoPadding")

    private fun key(): SecretKeySpec {
        val device = Settings.Secure.getString(context.contentResolver, Settings.Secure.ANDROID_ID)
        return SecretKeySpec(MessageDigest.getInstance("SHA-256").digest("$NAME\n$device".toByteArray()), "AES")
    }

    private fun <T> await(task: Task<T>): T = try {
        Tasks.await(task, TIMEOUT_SECONDS, SECONDS)
    } catch (error: Exception) {
        throw VaultException.Unavailable("$error")
    }
}
