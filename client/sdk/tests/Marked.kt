// Checks in three times at a server that tries to mark the phone, in an app that keeps cookies for its other servers.
package marked

import java.io.File
import java.net.CookieHandler
import java.net.CookieManager
import java.net.CookiePolicy
import tally.events.Events
import tally.sdk.*

fun main(args: Array<String>) {
    CookieHandler.setDefault(CookieManager(null, CookiePolicy.ACCEPT_ALL))
    val tally = Events(typed.folder(), Deployment.read(File(args[0]))).tally
    tally.optIn()
    repeat(3) { println(tally.checkIn().detail) }
}
