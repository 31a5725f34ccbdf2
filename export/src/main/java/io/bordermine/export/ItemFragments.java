package io.bordermine.export;

import io.bordermine.export.TextBuffer.Fragment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The escaped text of each item id, filled on demand. A race only encodes an item twice. */
final class ItemFragments {
  private static final VarHandle LENGTHS = MethodHandles.arrayElementVarHandle(byte[].class);

  /** Short fragments lie inline in two dense arrays, which stay in the cache. */
  private final long[] words;

  /** Zero until a short fragment's words are written. */
  private final byte[] lengths;

  private final @Nullable Fragment[] longFragments;
  private final UnaryOperator<String> escaper;

  ItemFragments(int itemCount, UnaryOperator<String> escaper) {
    words = new long[2 * itemCount];
    lengths = new byte[itemCount];
    longFragments = new Fragment[itemCount];
    this.escaper = escaper;
  }

  void appendItems(Column.ItemLists lists, int row, TextBuffer buffer) {
    int[] items = lists.items();
    for (int index = lists.offsets()[row], end = lists.offsets()[row + 1]; index < end; index++) {
      int item = items[index];
      int length = (byte) LENGTHS.getAcquire(lengths, item);
      if (length > 0) {
        buffer.appendWords(words[2 * item], words[2 * item + 1], length);
      } else {
        buffer.appendFragment(encodeItem(item, lists.labels()));
      }
    }
  }

  private Fragment encodeItem(int item, String[] labels) {
    Fragment fragment = longFragments[item];
    if (fragment != null) {
      return fragment;
    }
    fragment = Fragment.encodeText(escaper.apply(labels[item]));
    if (fragment.length() > TextBuffer.INLINE_BYTES) {
      longFragments[item] = fragment;
    } else {
      words[2 * item] = fragment.firstWord();
      words[2 * item + 1] = fragment.secondWord();
      LENGTHS.setRelease(lengths, item, (byte) fragment.length());
    }
    return fragment;
  }
}
