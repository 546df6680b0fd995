package dev.magpie.lab.torture.nemesis;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.jdi.Bootstrap;
import com.sun.jdi.IncompatibleThreadStateException;
import com.sun.jdi.Method;
import com.sun.jdi.ReferenceType;
import com.sun.jdi.VMDisconnectedException;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.connect.AttachingConnector;
import com.sun.jdi.connect.Connector;
import com.sun.jdi.connect.IllegalConnectorArgumentsException;
import com.sun.jdi.event.BreakpointEvent;
import com.sun.jdi.event.ClassPrepareEvent;
import com.sun.jdi.event.Event;
import com.sun.jdi.event.EventSet;
import com.sun.jdi.request.BreakpointRequest;
import com.sun.jdi.request.ClassPrepareRequest;
import com.sun.jdi.request.EventRequest;
import dev.magpie.lab.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Stops a node's threads at chosen methods, so that the product needs no switches for tests. */
final class Debugger implements AutoCloseable {
  private static final Pattern LISTENING =
      Pattern.compile("Listening for transport dt_socket at address: (\\d+)");
  private static final int POLL_MS = 5;

  private record Held(long untilMs, EventSet thread) {}

  private final VirtualMachine vm;
  private String method = "";

  /** The node must have been started with {@link #agentOn}. */
  Debugger(LocalNode node) throws IOException {
    String log = new String(Files.readAllBytes(node.logFile()), UTF_8);
    String port =
        LISTENING
            .matcher(log)
            .results()
            .reduce((earlier, later) -> later)
            .orElseThrow(() -> new IOException(node.id() + " takes no debugger"))
            .group(1);
    AttachingConnector socket =
        Bootstrap.virtualMachineManager().attachingConnectors().stream()
            .filter(connector -> connector.name().equals("com.sun.jdi.SocketAttach"))
            .findAny()
            .orElseThrow();
    Map<String, Connector.Argument> arguments = socket.defaultArguments();
    Map.of("hostname", node.url().getHost(), "port", port, "timeout", "20000")
        .forEach((name, value) -> Objects.requireNonNull(arguments.get(name)).setValue(value));
    try {
      vm = socket.attach(arguments);
    } catch (IllegalConnectorArgumentsException e) {
      throw new IOException(e);
    }
  }

  static String agentOn(String host) {
    return "-agentlib:jdwp=transport=dt_socket,server=y,suspend=n,address=" + host + ":0";
  }

  void aimAt(Moment moment) {
    breakAt(moment.type, moment.method);
  }

  /** Returns true with the whole node frozen at that moment, until this is closed. */
  boolean awaitAndFreeze(Moment moment, long timeoutMs) throws InterruptedException {
    for (long endMs = nowMs() + timeoutMs; nowMs() < endMs; ) {
      EventSet events = nextHit();
      if (events != null) {
        if (isCalledFrom(moment.caller, (BreakpointEvent) events.eventIterator().next())) {
          vm.suspend();
          return true;
        }
        events.resume();
      }
    }
    return false;
  }

  /** For this long, holds up every thread that asks for a file to be made durable. */
  void delayEachSync(long delayMs, long forMs) throws InterruptedException {
    breakAt("sun.nio.ch.FileChannelImpl", "force");
    Deque<Held> held = new ArrayDeque<>();
    for (long endMs = nowMs() + forMs; nowMs() < endMs; ) {
      EventSet events = nextHit();
      if (events != null) {
        held.add(new Held(nowMs() + delayMs, events));
      }
      while (!held.isEmpty() && held.getFirst().untilMs <= nowMs()) {
        held.removeFirst().thread.resume();
      }
    }
  }

  /** Lets all threads go on, if the node still runs. */
  @Override
  public void close() {
    try {
      vm.dispose();
    } catch (VMDisconnectedException killed) {
      // There is nothing left to resume.
    }
  }

  private void breakAt(String type, String name) {
    method = name;
    ClassPrepareRequest loading = vm.eventRequestManager().createClassPrepareRequest();
    loading.addClassFilter(type);
    loading.enable();
    vm.classesByName(type).stream().filter(ReferenceType::isPrepared).forEach(this::breakIn);
  }

  private void breakIn(ReferenceType type) {
    for (Method each : type.methodsByName(method)) {
      BreakpointRequest request = vm.eventRequestManager().createBreakpointRequest(each.location());
      request.setSuspendPolicy(EventRequest.SUSPEND_EVENT_THREAD);
      request.enable();
    }
  }

  private @Nullable EventSet nextHit() throws InterruptedException {
    EventSet events = vm.eventQueue().remove(POLL_MS);
    if (events == null) {
      return null;
    }
    Event event = events.eventIterator().next();
    if (event instanceof BreakpointEvent) {
      return events;
    }
    if (event instanceof ClassPrepareEvent loaded) {
      breakIn(loaded.referenceType());
    }
    events.resume();
    return null;
  }

  private static boolean isCalledFrom(String caller, BreakpointEvent hit) {
    try {
      return caller.isEmpty()
          || hit.thread().frames().stream()
              .anyMatch(frame -> frame.location().declaringType().name().startsWith(caller));
    } catch (IncompatibleThreadStateException e) {
      throw new IllegalStateException("a thread ran on from its breakpoint", e);
    }
  }

  private static long nowMs() {
    return System.nanoTime() / 1_000_000;
  }
}
