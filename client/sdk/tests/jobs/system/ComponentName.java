// Stands in for Android's class when the test runs. Everything is compiled against the real one.
package android.content;

public class ComponentName {
    public ComponentName(Context context, Class<?> service) {}
}
