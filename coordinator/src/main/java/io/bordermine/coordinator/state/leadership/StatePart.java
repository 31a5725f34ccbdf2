package io.bordermine.coordinator.state.leadership;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.bordermine.coordinator.DocumentStore;
import io.bordermine.coordinator.state.model.ClusterState;
import io.bordermine.coordinator.state.model.LossNotice;
import io.bordermine.core.Validation;
import io.bordermine.protocol.wire.SharedSettings;
import io.bordermine.protocol.wire.StateChecksums;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** What coordinators can lose with their disks. Marks store one checksum each, in this order. */
public enum StatePart {
  SITES,
  REPLACED_MACHINES,
  SETTINGS,
  CATALOG,
  SITE_GROUPS,
  SAVED_RESULTS;

  public static StatePart parseName(String name) {
    return Arrays.stream(values())
        .filter(part -> part.getName().equals(name))
        .findAny()
        .orElseThrow(() ->
            Validation.createError(
                "'%.100s' is none of %s"
                    .formatted(name, Arrays.stream(values()).map(StatePart::getName).toList())));
  }

  public String getName() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  static StateChecksums computeChecksums(ClusterState state, SharedSettings settings) {
    return StateChecksums.newBuilder()
        .addAllValues(
            Arrays.stream(values()).map(part -> part.computeChecksum(state, settings)).toList())
        .build();
  }

  /** A release before 0.6.0 has stored no checksum, so every part of its state may differ. */
  boolean mayDiffer(ClusterState state, StateChecksums lost) {
    int index = List.of(values()).indexOf(this);
    return index >= lost.getValuesCount()
        || lost.getValues(index) != computeChecksum(state, state.getChanges().settings());
  }

  private int computeChecksum(ClusterState state, SharedSettings settings) {
    var checksum = new CRC32C();
    streamContent(state, settings)
        .forEach(bytes -> {
          checksum.update((bytes.size() + ":").getBytes(UTF_8));
          bytes.asReadOnlyByteBufferList().forEach(checksum::update);
        });
    return (int) checksum.getValue();
  }

  private Stream<ByteString> streamContent(ClusterState state, SharedSettings settings) {
    return switch (this) {
      case SITES -> state.getMembership().getSites().stream().map(ByteString::copyFromUtf8);
      case REPLACED_MACHINES ->
          state.getSites().stream()
              .flatMap(site -> site.getEndedMembershipsList().stream())
              .map(ended ->
                  ByteString.copyFromUtf8(ended.getMember().getId() + " " + ended.getMaxEpoch()));
      case SETTINGS ->
          Stream.of(
                  settings.getWindowDays(), settings.getTimeZone(), settings.getMinDisclosedCount())
              .map(value -> ByteString.copyFromUtf8(value.toString()));
      case CATALOG -> streamDocuments(state, DocumentStore.CATALOG_NAME::equals);
      case SITE_GROUPS ->
          streamDocuments(state, name -> name.startsWith(DocumentStore.SITE_GROUP_PREFIX));
      case SAVED_RESULTS ->
          streamDocuments(
              state,
              name ->
                  !ChangeWitnesses.affectsAnswers(name) && !name.equals(LossNotice.DOCUMENT_NAME));
    };
  }

  private static Stream<ByteString> streamDocuments(ClusterState state, Predicate<String> hasName) {
    return state.getDocuments().byName().values().stream()
        .filter(document -> hasName.test(document.getName()))
        .flatMap(document -> Stream.of(document.getNameBytes(), document.getContent()));
  }
}
