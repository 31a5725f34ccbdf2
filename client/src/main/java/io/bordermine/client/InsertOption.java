package io.bordermine.client;

/** A flag of an insert with receipt ids. */
public enum InsertOption {
  /** A receipt with other items replaces the one in the window, and one with none removes it. */
  REPLACE("replace"),
  /** The receipts are not among the baskets of their date that have no ids. */
  ADDITIONAL("additional"),
  /** A new id that differs only in invisible characters from one of its date is a conflict. */
  CHECK_ID_SPELLINGS("checkIdSpellings");

  private final String parameterName;

  InsertOption(String parameterName) {
    this.parameterName = parameterName;
  }

  String getParameterName() {
    return parameterName;
  }
}
