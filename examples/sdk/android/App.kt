// The least that an Android app needs. Name this class in the manifest's <application>. See docs/sdk.md.
package com.example

import android.app.Application
import java.io.File
import tally.events.* // made by `tally sdk generate kotlin`
import tally.sdk.*

class App : Application(), TallyApp {
    // The deployment's public/ folder is in the app's assets/tally/.
    private val deployment by lazy { Deployment.read { name -> assets.open("tally/$name").reader().use { it.readText() } } }

    /** Its first use reads the disk, so keep that off the main thread. */
    val events by lazy { Events(File(noBackupFilesDir, "tally"), deployment, vault = AndroidVault(this)) }

    // Both are from your own sign-in.
    override var accountId: String? = null
    var credential: String? = null

    override val tally get() = events.tally

    override fun issuer() = credential?.let { deployment.issuer { it } }

    override fun onCreate() {
        super.onCreate()
        TallyJobService.start(this)
    }

    fun userAgreed() {
        tally.optIn()
        events.phone.describe(modelVersion = 1, appVersion = 6, Platform.ANDROID, Language.PT, Region.PT)
    }

    fun warned() = events.warnings.record(LinkCategory.DOWNLOAD, Sender.CONTACT, score = 9)
}
