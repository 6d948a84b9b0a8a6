package android.provider

object Settings {
    object Secure {
        const val ANDROID_ID = "android_id"

        fun getString(phone: android.content.Context, name: String) = phone.androidId.takeIf { name == ANDROID_ID }
    }
}
