// Stands in for Android's class when the test runs. Everything is compiled against the real one.
package android.app.job;

import java.util.List;

public class JobScheduler {
    public int schedule(JobInfo job) { return jobs.Phone.jobs.add(job) ? 1 : 0; }
    public List<JobInfo> getAllPendingJobs() { return List.copyOf(jobs.Phone.jobs); }
}
