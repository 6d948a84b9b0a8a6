package com.google.android.gms.common

object ConnectionResult {
    const val SUCCESS = 0
    const val SERVICE_MISSING = 1
    const val SERVICE_UPDATING = 18
}

object GoogleApiAvailability {
    fun getInstance() = this

    fun isGooglePlayServicesAvailable(phone: android.content.Context) = phone.playServices
}
