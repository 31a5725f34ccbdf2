package io.bordermine.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.bordermine.core.WeakCache;
import io.bordermine.core.plan.BasketPredicate;
import io.bordermine.core.plan.ItemGroup;
import io.bordermine.core.plan.ItemMapping;
import io.bordermine.core.plan.PlanScope;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/** Encodes scopes. The scope of all baskets takes no bytes. */
public final class ScopeCodec {
  private static final int MAX_CACHED_MAPPINGS = 4;

  /** Every count at a level sends the mapping, which takes 0.1 s to code for 100,000 items. */
  private static final WeakCache<ItemMapping, ByteString> COMPRESSED_MAPPINGS =
      new WeakCache<>(ScopeCodec::compressMapping);

  /**
   * The most recently used is last. Guarded by itself, so the sites of a process share one
   * decoding.
   */
  private static final SequencedMap<ByteString, SoftReference<ItemMapping>> DECODED_MAPPINGS =
      new LinkedHashMap<>();

  private ScopeCodec() {}

  public static ByteString encode(PlanScope scope) {
    if (scope.equals(PlanScope.ALL)) {
      return ByteString.EMPTY;
    }
    return VectorCodec.writeBytes(output -> {
      PredicateCodec.writePredicate(scope.predicate(), output);
      writeStrings(scope.requiredItems(), output);
      if (scope.mapping() != null) {
        output.writeBytesNoTag(COMPRESSED_MAPPINGS.getValue(scope.mapping()));
      } else if (!scope.requiredGroups().isEmpty()) {
        output.writeBytesNoTag(ByteString.EMPTY);
      }
      for (ItemGroup group : scope.requiredGroups()) {
        writeStrings(group.items().stream().sorted().toList(), output);
        output.writeStringNoTag(group.word());
      }
    });
  }

  /** Decodes a scope, or throws {@link IllegalArgumentException} if the bytes are malformed. */
  public static PlanScope decode(ByteString bytes) {
    if (bytes.isEmpty()) {
      return PlanScope.ALL;
    }
    return VectorCodec.readBytes(
        bytes,
        input -> {
          BasketPredicate predicate = PredicateCodec.readPredicate(input);
          List<String> requiredItems = readStrings(input);
          ByteString mapping = input.isAtEnd() ? ByteString.EMPTY : input.readBytes();
          List<ItemGroup> groups = new ArrayList<>();
          while (!input.isAtEnd()) {
            groups.add(
                new ItemGroup(Set.copyOf(readStrings(input)), input.readStringRequireUtf8()));
          }
          return new PlanScope(
              predicate, mapping.isEmpty() ? null : getMapping(mapping), requiredItems, groups);
        });
  }

  /** A scope's mapping before its decoding. Scopes with equal {@code bytes} share the result. */
  public record EncodedMapping(ByteString bytes, int itemCount) {}

  /** Reads only the size of the mapping, which is 0 without one. Throws as {@link #decode} does. */
  public static EncodedMapping peekMapping(ByteString scope) {
    ByteString mapping =
        scope.isEmpty()
            ? scope
            : VectorCodec.readBytes(
                scope,
                input -> {
                  PredicateCodec.readPredicate(input);
                  readStrings(input);
                  return input.isAtEnd() ? ByteString.EMPTY : input.readBytes();
                });
    if (mapping.isEmpty()) {
      return new EncodedMapping(mapping, 0);
    }
    try (InputStream stream = new InflaterInputStream(mapping.newInput())) {
      CodedInputStream input = CodedInputStream.newInstance(stream);
      for (int remaining = input.readUInt32(); remaining > 0; remaining--) {
        input.skipRawBytes(input.readUInt32());
      }
      return new EncodedMapping(mapping, input.readUInt32());
    } catch (IOException e) {
      throw new IllegalArgumentException("the mapping of a scope is malformed", e);
    }
  }

  /**
   * Lists the distinct values, the items in order without the prefix that each shares with its
   * predecessor, and the index of each item's value. That takes one to three bytes for an item.
   */
  private static ByteString compressMapping(ItemMapping mapping) {
    SortedMap<String, String> valuesByItem = mapping.getValuesByItem();
    List<String> values = valuesByItem.values().stream().distinct().sorted().toList();
    ByteString.Output compressed = ByteString.newOutput();
    try (OutputStream stream = new DeflaterOutputStream(compressed)) {
      CodedOutputStream output = CodedOutputStream.newInstance(stream);
      writeStrings(values, output);
      output.writeUInt32NoTag(valuesByItem.size());
      byte[] previous = {};
      for (String item : valuesByItem.keySet()) {
        byte[] bytes = item.getBytes(UTF_8);
        int sharedLength = Math.max(0, Arrays.mismatch(previous, bytes));
        output.writeUInt32NoTag(sharedLength);
        output.writeByteArrayNoTag(Arrays.copyOfRange(bytes, sharedLength, bytes.length));
        previous = bytes;
      }
      for (String value : valuesByItem.values()) {
        output.writeUInt32NoTag(Collections.binarySearch(values, value));
      }
      if (mapping.keepsOthers()) {
        output.writeBoolNoTag(true);
      }
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return compressed.toByteString();
  }

  private static ItemMapping getMapping(ByteString compressed) throws IOException {
    synchronized (DECODED_MAPPINGS) {
      SoftReference<ItemMapping> reference = DECODED_MAPPINGS.get(compressed);
      ItemMapping cached = reference == null ? null : reference.get();
      ItemMapping mapping = cached == null ? decompressMapping(compressed) : cached;
      DECODED_MAPPINGS.putLast(compressed, new SoftReference<>(mapping));
      if (DECODED_MAPPINGS.size() > MAX_CACHED_MAPPINGS) {
        DECODED_MAPPINGS.pollFirstEntry();
      }
      return mapping;
    }
  }

  private static ItemMapping decompressMapping(ByteString compressed) throws IOException {
    SortedMap<String, String> valuesByItem = new TreeMap<>();
    try (InputStream stream = new InflaterInputStream(compressed.newInput())) {
      CodedInputStream input = CodedInputStream.newInstance(stream);
      List<String> values = readStrings(input);
      List<String> items = new ArrayList<>();
      ByteString item = ByteString.EMPTY;
      for (int remaining = input.readUInt32(); remaining > 0; remaining--) {
        item = item.substring(0, input.readUInt32()).concat(input.readBytes());
        items.add(item.toStringUtf8());
      }
      for (String name : items) {
        valuesByItem.put(name, values.get(input.readUInt32()));
      }
      return new ItemMapping(valuesByItem, !input.isAtEnd() && input.readBool());
    } catch (IndexOutOfBoundsException e) {
      throw new IOException("a prefix length or a value index of the mapping is out of range", e);
    }
  }

  static void writeStrings(List<String> strings, CodedOutputStream output) throws IOException {
    output.writeUInt32NoTag(strings.size());
    for (String string : strings) {
      output.writeStringNoTag(string);
    }
  }

  static List<String> readStrings(CodedInputStream input) throws IOException {
    List<String> strings = new ArrayList<>();
    for (int remaining = input.readUInt32(); remaining > 0; remaining--) {
      strings.add(input.readStringRequireUtf8());
    }
    return strings;
  }
}
