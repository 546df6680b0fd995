# Keeps a node running until the cluster can spare it. A rolling restart does not look at all other pods first.
# The argument is the pause between two pods. Before 1.34, Kubernetes makes none itself.

# The certificate does not name loopback, and no token is sent.
ask() {
  curl --fail --silent --insecure --noproxy '*' --max-time 5 "https://127.0.0.1:7401/-/$1"
}

sleep "$1"
needed=$(date +%s)
until ask safe-to-stop; do
  # Nobody needs a node that cannot work, or whose name went with an uninstalled release.
  if ask ready && getent hosts "$MAGPIE_HOST"; then
    needed=$(date +%s)
  elif [ $(($(date +%s) - needed)) -ge 90 ]; then
    exit 0
  fi
  sleep 1
done
