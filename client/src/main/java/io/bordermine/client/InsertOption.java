package io.bordermine.client;

/** A flag of a till's insert. */
public enum InsertOption {
  /** A receipt with other items replaces the one in the window, and one with none removes it. */
  REPLACE("replace"),
  /** The baskets are not among those of another kind, or of an overwrite, on their date. */
  ADDITIONAL("additional"),
  /** {@link #REPLACE} may name a receipt by its id with other padding or invisible characters. */
  CHECK_ID_SPELLINGS("checkIdSpellings");

  private final String parameterName;

  InsertOption(String parameterName) {
    this.parameterName = parameterName;
  }

  String getParameterName() {
    return parameterName;
  }
}
