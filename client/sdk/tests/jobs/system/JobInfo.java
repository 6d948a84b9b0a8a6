// Stands in for Android's class when the test runs. Everything is compiled against the real one.
package android.app.job;

public class JobInfo {
    private int id;
    private long latency;
    private boolean isPersisted;

    public int getId() { return id; }
    public long getMinLatencyMillis() { return latency; }
    public boolean isPersisted() { return isPersisted; }

    public static class Builder {
        private final JobInfo job = new JobInfo();

        public Builder(int id, android.content.ComponentName service) { job.id = id; }
        public Builder setMinimumLatency(long latency) { job.latency = latency; return this; }
        public Builder setRequiredNetworkType(int type) { return this; }
        public Builder setPersisted(boolean isPersisted) { job.isPersisted = isPersisted; return this; }
        public JobInfo build() { return job; }
    }
}
