package com.google.android.gms.tasks

import java.util.concurrent.FutureTask
import java.util.concurrent.TimeUnit

class Task<T>(work: () -> T) : FutureTask<T>(work)

object Tasks {
    fun <T> await(task: Task<T>, timeout: Long, unit: TimeUnit): T = task.also { it.run() }.get(timeout, unit)
}
