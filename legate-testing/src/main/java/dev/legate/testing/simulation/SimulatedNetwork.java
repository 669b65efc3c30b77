package dev.legate.testing.simulation;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Messages in flight. Any of them may be lost, duplicated, reordered or cut off one way. */
final class SimulatedNetwork {
  /** One direction of a link. */
  record Route(SimulatedSite sender, SimulatedSite receiver) {
    Route reverse() {
      return new Route(receiver, sender);
    }

    /** Returns whether the receiver accepts, on its arrival, a request that is sent now. */
    BooleanSupplier captureIncarnations() {
      int senderIncarnation = sender.identity().getIncarnation();
      int receiverIncarnation = sender.topology().getIncarnation(receiver.name());
      return () -> receiver.acceptsRequests(sender, senderIncarnation, receiverIncarnation);
    }

    boolean touches(SimulatedSite site) {
      return sender.equals(site) || receiver.equals(site);
    }
  }

  private record Message(Route route, boolean duplicable, Runnable delivery) {}

  private static final int MAX_MESSAGE_COUNT = 24;

  private final Random random;
  private final double faultProbability;
  private final List<Message> messages = new ArrayList<>();
  private @Nullable Message stalledMessage;
  private final Set<Route> cutRoutes = new HashSet<>();
  private final Set<SimulatedSite> isolatedSites = new HashSet<>();

  SimulatedNetwork(Random random) {
    this.random = random;
    this.faultProbability = random.nextDouble(0.3);
  }

  void sendDatagram(Route route, Runnable delivery) {
    add(new Message(route, true, delivery));
  }

  /** Sends a request or reply of a call, which only its caller's retry can duplicate. */
  void sendCallMessage(Route route, Runnable delivery) {
    add(new Message(route, false, delivery));
  }

  void deliverMessage() {
    if (messages.isEmpty()) {
      return;
    }
    Message message = messages.remove(drawFault() ? random.nextInt(messages.size()) : 0);
    if (message.duplicable() && drawFault()) {
      messages.add(message);
    }
    if (!drawFault() && !isCut(message.route())) {
      message.delivery().run();
    }
  }

  /** Holds back the newest message until the next call, as a paused node would. */
  void stallMessage() {
    Message resumed = stalledMessage;
    stalledMessage = messages.isEmpty() ? null : messages.removeLast();
    if (resumed != null) {
      add(resumed);
    }
  }

  boolean isCut(Route route) {
    return cutRoutes.contains(route)
        || isolatedSites.contains(route.sender())
        || isolatedSites.contains(route.receiver());
  }

  void setIsolated(SimulatedSite site, boolean isolated) {
    if (isolated) {
      isolatedSites.add(site);
    } else {
      isolatedSites.remove(site);
    }
  }

  void setCut(Route route, boolean cut) {
    if (cut) {
      cutRoutes.add(route);
    } else {
      cutRoutes.remove(route);
    }
  }

  void healRoutes() {
    cutRoutes.clear();
  }

  void dropMessages(SimulatedSite site) {
    messages.removeIf(message -> message.route().touches(site));
  }

  private void add(Message message) {
    messages.add(message);
    if (messages.size() > MAX_MESSAGE_COUNT) {
      messages.removeFirst();
    }
  }

  private boolean drawFault() {
    return random.nextDouble() < faultProbability;
  }
}
