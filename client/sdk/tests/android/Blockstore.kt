package com.google.android.gms.auth.blockstore

import android.content.Context
import com.google.android.gms.tasks.Task

class Blockstore(private val phone: Context) {
    companion object {
        fun getClient(phone: Context) = Blockstore(phone)
    }

    private fun store() = phone.blockStore.also { check(phone.playServices == 0) }

    fun storeBytes(data: StoreBytesData) = Task { store().put(data.key, data.bytes) }

    fun retrieveBytes(request: RetrieveBytesRequest) = Task {
        RetrieveBytesResponse(store().filterKeys { it in request.keys }.mapValues { StoreBytesData(it.key, it.value) })
    }
}

class StoreBytesData(val key: String, val bytes: ByteArray) {
    class Builder(private val key: String = "", private val bytes: ByteArray = byteArrayOf()) {
        fun setKey(key: String) = Builder(key, bytes)

        fun setBytes(bytes: ByteArray) = Builder(key, bytes)

        fun setShouldBackupToCloud(should: Boolean) = also { check(!should) }

        fun build() = StoreBytesData(key, bytes)
    }
}

class RetrieveBytesRequest(val keys: List<String>) {
    class Builder(private val keys: List<String> = listOf()) {
        fun setKeys(keys: List<String>) = Builder(keys)

        fun build() = RetrieveBytesRequest(keys)
    }
}

class RetrieveBytesResponse(val blockstoreDataMap: Map<String, StoreBytesData>)
