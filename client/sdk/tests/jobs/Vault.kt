// The real vault has a test and stand-ins of its own, in ../android.
package tally.sdk

@Suppress("UNUSED_PARAMETER")
fun AndroidVault(context: android.content.Context) = vaultInFolder("vault")
