package io.bordermine.site.epoch;

import io.bordermine.protocol.wire.EndedMembership;
import io.bordermine.protocol.wire.SiteDirective;
import io.bordermine.protocol.wire.SiteEpoch;
import io.bordermine.protocol.wire.SiteMember;
import io.bordermine.protocol.wire.SiteWait;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The coordinators of an {@link EpochScenario}, and an operator whose statements are true. */
final class ModelOperator {
  private final ModelSite site;
  private final SiteDirective.Builder directive = SiteDirective.newBuilder();

  ModelOperator(ModelSite site) {
    this.site = site;
    for (ModelMachine machine : site.machines.subList(0, Epochs.PAIR_SIZE)) {
      directive.getKnownEpochBuilder().addMembers(machine.member.toBuilder().clearId());
    }
  }

  boolean knowsAnEpoch() {
    return directive.getKnownEpoch().getId() != 0;
  }

  void sendDirective(ModelProcess process) {
    SiteDirective sent = directive.build();
    process.schedule(site.drawDelay(), () -> process.receiveDirective(sent));
  }

  void recordEpoch(ModelProcess process) {
    SiteEpoch epoch = process.epochs.getState().getEpoch();
    if (process.epochs.getVotedEpochId() != 0
        && Epochs.ORDER.compare(epoch, directive.getKnownEpoch()) > 0) {
      directive.setKnownEpoch(epoch);
    }
  }

  /** Adds and removes spares. */
  void setNodes(List<ModelMachine> machines) {
    directive.clearNodes().clearHandoverMemberId();
    machines.forEach(machine -> directive.addNodes(machine.member.getNode()));
  }

  void requestHandover(ModelProcess process) {
    recordEpoch(process);
    directive.setHandoverMemberId(process.machine.member.getId());
  }

  /**
   * Runs the command that the wait of {@code process} names, if its machines are destroyed.
   *
   * @param allConnected whether every other machine has been heard, so that no disk is hidden
   */
  void resolveWait(ModelProcess process, boolean allConnected) {
    Optional<SiteWait> found = process.epochs.findWait();
    if (found.isEmpty() || found.get().getMembersCount() == 0) {
      return;
    }
    SiteWait wait = found.get();
    List<ModelMachine> awaited =
        site.machines.stream()
            .filter(machine -> Epochs.containsMember(wait.getMembersList(), machine.member))
            .toList();
    if (awaited.size() == 1 && awaited.getFirst().destroyed) {
      endMembership(awaited.getFirst(), wait, allConnected);
    } else if (allConnected) {
      restoreSite();
    }
  }

  /** The statement gives up a disk, so it needs all others to be intact. */
  private void endMembership(ModelMachine lost, SiteWait wait, boolean allConnected) {
    if (!allConnected && lost.hasBeenInPair && !List.of(lost).containsAll(site.damaged)) {
      return;
    }
    List<SiteMember> successors = new ArrayList<>(wait.getAnsweredList());
    List<SiteMember> candidates = new ArrayList<>();
    site.listProcesses().forEach(process -> candidates.add(process.machine.member));
    candidates.removeAll(successors);
    if (successors.size() < Epochs.PAIR_SIZE && !candidates.isEmpty()) {
      successors.add(site.chooseElement(candidates));
    }
    List<EndedMembership> statements = new ArrayList<>(directive.getEndedMembershipsList());
    long maxEpoch = Math.max(wait.getMaxEpoch(), getMaxEndedEpoch());
    statements.removeIf(ended -> ended.getMember().equals(lost.member));
    directive
        .clearEndedMemberships()
        .addAllEndedMemberships(statements)
        .addEndedMemberships(
            EndedMembership.newBuilder()
                .setMember(lost.member)
                .setMaxEpoch(maxEpoch)
                .addAllSuccessors(successors));
    site.damaged.add(lost);
  }

  private long getMaxEndedEpoch() {
    return directive.getEndedMembershipsList().stream()
        .mapToLong(EndedMembership::getMaxEpoch)
        .reduce(directive.getKnownEpoch().getNumber(), Math::max);
  }

  /** Names every machine that is not destroyed, so that it too must lose no write. */
  void restoreSite() {
    SiteEpoch.Builder epoch = SiteEpoch.newBuilder().setHistoryId(++site.historyId);
    for (ModelMachine machine : site.machines) {
      if (!machine.destroyed) {
        epoch.addMembers(machine.member);
        epoch.setNumber(Math.max(epoch.getNumber(), machine.disk.epoch().getNumber()));
      }
    }
    directive.setKnownEpoch(epoch).clearEndedMemberships();
  }
}
