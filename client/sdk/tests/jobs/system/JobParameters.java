// Stands in for Android's class when the test runs. Everything is compiled against the real one.
package android.app.job;

public class JobParameters {}
