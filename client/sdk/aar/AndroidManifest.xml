<?xml version="1.0" encoding="utf-8"?>
<manifest xmlns:android="http://schemas.android.com/apk/res/android" package="tally.sdk">
    <!-- Android 10 is the first with TLS 1.3, and the servers speak nothing older. -->
    <uses-sdk android:minSdkVersion="29" />
    <uses-permission android:name="android.permission.INTERNET" />
    <!-- For a job that waits for a network, and outlasts a reboot. -->
    <uses-permission android:name="android.permission.ACCESS_NETWORK_STATE" />
    <uses-permission android:name="android.permission.RECEIVE_BOOT_COMPLETED" />
    <application>
        <service
            android:name="tally.sdk.TallyJobService"
            android:exported="false"
            android:permission="android.permission.BIND_JOB_SERVICE" />
    </application>
</manifest>
