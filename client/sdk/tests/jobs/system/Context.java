// Stands in for Android's class when the test runs. Everything is compiled against the real one.
package android.content;

import java.io.File;

public abstract class Context {
    public Context getApplicationContext() { return jobs.Phone.application; }
    public Object getSystemService(String name) { return name.equals("jobscheduler") ? new android.app.job.JobScheduler() : null; }
    public android.content.res.AssetManager getAssets() { return new android.content.res.AssetManager(); }
    public File getNoBackupFilesDir() { return new File("."); }
}
