/**
 * Determines the format, the separator and the header of a text file from its name and its first
 * lines. The entry point is {@link io.bordermine.formats.detection.FormatDetector}.
 */
package io.bordermine.formats.detection;
