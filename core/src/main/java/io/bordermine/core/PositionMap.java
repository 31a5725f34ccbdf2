package io.bordermine.core;

import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The positions of a {@link Cut}, in two arrays ordered by site id. Every answer creates a cut, and
 * retained results keep theirs, so it takes 8 bytes a site instead of a hash map's 50. Immutable.
 */
final class PositionMap extends AbstractMap<String, SitePosition> {
  final String[] sites;
  final SitePosition[] positions;

  /** Most lookups are in the order of the sites. Any value is valid, so threads may race on it. */
  private int lastIndex;

  PositionMap(String[] sites, SitePosition[] positions) {
    this.sites = sites;
    this.positions = positions;
  }

  static <T> PositionMap create(
      List<T> elements, Function<T, String> getSite, Function<T, SitePosition> getPosition) {
    String[] sites = new String[elements.size()];
    SitePosition[] positions = new SitePosition[sites.length];
    int index = 0;
    for (T element : elements) {
      sites[index] = getSite.apply(element);
      if (index > 0 && sites[index].compareTo(sites[index - 1]) < 0) {
        return create(
            elements.stream().sorted(Comparator.comparing(getSite)).toList(), getSite, getPosition);
      }
      positions[index++] = getPosition.apply(element);
    }
    return new PositionMap(sites, positions);
  }

  /** Returns the index of {@code site}, or a negative number. */
  int findIndex(String site) {
    int index = lastIndex + 1;
    if (index >= sites.length || !sites[index].equals(site)) {
      index =
          index <= sites.length && sites[index - 1].equals(site)
              ? index - 1
              : Arrays.binarySearch(sites, site);
    }
    lastIndex = Math.max(0, index);
    return index;
  }

  @Override
  public @Nullable SitePosition get(@Nullable Object key) {
    int index = key instanceof String site ? findIndex(site) : -1;
    return index < 0 ? null : positions[index];
  }

  @Override
  public boolean containsKey(@Nullable Object key) {
    return get(key) != null;
  }

  @Override
  public int size() {
    return sites.length;
  }

  @Override
  public Collection<SitePosition> values() {
    return Collections.unmodifiableList(Arrays.asList(positions));
  }

  @Override
  public void forEach(BiConsumer<? super String, ? super SitePosition> action) {
    for (int index = 0; index < sites.length; index++) {
      action.accept(sites[index], positions[index]);
    }
  }

  @Override
  public Set<Entry<String, SitePosition>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public int size() {
        return sites.length;
      }

      @Override
      public Iterator<Entry<String, SitePosition>> iterator() {
        return IntStream.range(0, sites.length)
            .mapToObj(index -> Map.entry(sites[index], positions[index]))
            .iterator();
      }
    };
  }
}
