/** Events as CSV. */
package dev.magpie.lab.csv;
