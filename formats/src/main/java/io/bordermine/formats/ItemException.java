package io.bordermine.formats;

/** An invalid item, found in a batch's dictionary, which has no line numbers. */
public final class ItemException extends InputException {
  private final String item;

  public ItemException(String item, String message) {
    super(message);
    this.item = item;
  }

  String getItem() {
    return item;
  }
}
