package dev.magpie.server.group;

import com.google.common.reflect.Reflection;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Directory;
import dev.magpie.server.contracts.cluster.Guidance;
import java.util.Set;
import java.util.TreeMap;

public final class Directories {
  private Directories() {}

  /** It only gives its view, in which no member overrules a node's own settings. */
  public static Directory empty() {
    ClusterView view = new ClusterView(new TreeMap<>(), Set.of(), new TreeMap<>(), Guidance.NONE);
    return Reflection.newProxy(Directory.class, (proxy, method, arguments) -> view);
  }
}
