/** Makes the writes and syncs of another process fail, and cuts its power. */
package dev.magpie.lab.disk;
