package jobs;

import java.util.concurrent.LinkedBlockingQueue;

/** What the test and the stand-ins share. */
public class Phone {
    public static android.content.Context application;
    public static String publicFolder;
    public static final LinkedBlockingQueue<android.app.job.JobInfo> jobs = new LinkedBlockingQueue<>();
}
