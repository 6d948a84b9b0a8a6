// Stands in for Android's class when the test runs. Everything is compiled against the real one.
package android.content.res;

import java.io.*;

public class AssetManager {
    public InputStream open(String name) throws IOException { return new FileInputStream(name.replace("tally/", jobs.Phone.publicFolder + "/")); }
}
