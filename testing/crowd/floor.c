// The least that a crowd's read can cost on this machine: the same processes, sockets and packets as the
// case `packets-read`, with no protocol, no TLS and no data. See journal/roofline.md.
//
//     cc -O2 -o target/floor testing/crowd/floor.c -lm && target/floor
#include <arpa/inet.h>
#include <math.h>
#include <netinet/tcp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

enum { NODES = 20, PROXIES = 1000, READS_A_SECOND = 14286, WARM_UP_S = 3, SECONDS = 60 };
enum { REQUEST_BYTES = 100, REPLY_BYTES = 400, MOST_EVENTS = 64 };

static char bytes[1 << 16];

static int checked(int result) {
    if (result < 0) perror("floor"), exit(1);
    return result;
}

static double seconds_on(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static int listen_at(struct sockaddr_in *address) {
    int listener = checked(socket(AF_INET, SOCK_STREAM, 0));
    *address = (struct sockaddr_in){AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    checked(bind(listener, (void *)address, sizeof *address));
    checked(getsockname(listener, (void *)address, &(socklen_t){sizeof *address}));
    checked(listen(listener, PROXIES));
    return listener;
}

static int watched(int poller, int connection) {
    setsockopt(checked(connection), IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
    checked(epoll_ctl(poller, EPOLL_CTL_ADD, connection, &(struct epoll_event){EPOLLIN, {.fd = connection}}));
    return connection;
}

static int dial(int poller, struct sockaddr_in *address) {
    int connection = checked(socket(AF_INET, SOCK_STREAM, 0));
    checked(connect(connection, (void *)address, sizeof *address));
    return watched(poller, connection);
}

static int next_input(int poller, int *connection) {
    static struct epoll_event events[MOST_EVENTS];
    static int left;
    while (left <= 0) left = epoll_wait(poller, events, MOST_EVENTS, -1);
    *connection = events[--left].data.fd;
    int length = read(*connection, bytes, sizeof bytes);
    if (length <= 0) exit(0);
    return length;
}

static void be_a_node(int listener) {
    int poller = epoll_create1(0), client;
    for (int i = 0; i < PROXIES; i++) watched(poller, accept(listener, NULL, NULL));
    for (;;) {
        int requests = next_input(poller, &client) / REQUEST_BYTES;
        checked(write(client, bytes, requests * REPLY_BYTES));
    }
}

// It asks two nodes, and answers when both have. The load gives it one read at a time.
static void be_a_proxy(int listener, struct sockaddr_in *addresses) {
    int poller = epoll_create1(0), nodes[NODES], from, awaited = 0;
    for (int i = 0; i < NODES; i++) nodes[i] = dial(poller, &addresses[i]);
    int load = watched(poller, accept(listener, NULL, NULL));
    for (srand48(getpid());;) {
        next_input(poller, &from);
        if (from == load) {
            for (int first = lrand48() % NODES; awaited < 2; awaited++)
                checked(write(nodes[(first + awaited) % NODES], bytes, REQUEST_BYTES));
        } else if (--awaited == 0) {
            checked(write(load, bytes, REPLY_BYTES));
        }
    }
}

static double cpu_seconds(pid_t *processes, int count) {
    double sum = 0;
    for (clockid_t clock; count--; sum += seconds_on(clock)) clock_getcpuclockid(processes[count], &clock);
    return sum;
}

static int by_size(const void *one, const void *other) {
    return (*(double *)one > *(double *)other) - (*(double *)one < *(double *)other);
}

// An open loop that never sleeps. Gives how many reads were answered, and how long each took.
static int send_load(int poller, int *proxies, int seconds, double *took) {
    static double due_at[1 << 16];
    int answered = 0;
    for (double due = seconds_on(CLOCK_MONOTONIC), end = due + seconds; due < end;) {
        struct epoll_event event;
        int proxy = proxies[lrand48() % PROXIES];
        if (epoll_wait(poller, &event, 1, 0) == 1) {
            checked(read(event.data.fd, bytes, sizeof bytes));
            took[answered++] = seconds_on(CLOCK_MONOTONIC) - due_at[event.data.fd];
            due_at[event.data.fd] = 0;
        } else if (seconds_on(CLOCK_MONOTONIC) >= due && due_at[proxy] == 0) {
            checked(write(proxy, bytes, REQUEST_BYTES));
            due_at[proxy] = due;
            due -= log(1 - drand48()) / READS_A_SECOND;
        }
    }
    return answered;
}

int main(void) {
    static struct sockaddr_in addresses[NODES + PROXIES];
    static pid_t processes[NODES + PROXIES];
    static double took[2 * READS_A_SECOND * SECONDS];
    for (int i = 0; i < NODES + PROXIES; i++) {
        int listener = listen_at(&addresses[i]);
        if ((processes[i] = checked(fork())) == 0) {
            prctl(PR_SET_PDEATHSIG, SIGKILL);
            i < NODES ? be_a_node(listener) : be_a_proxy(listener, addresses);
        }
        close(listener);
    }
    int poller = epoll_create1(0), proxies[PROXIES];
    for (int i = 0; i < PROXIES; i++) proxies[i] = dial(poller, &addresses[NODES + i]);
    send_load(poller, proxies, WARM_UP_S, took);

    double in_nodes = -cpu_seconds(processes, NODES), in_proxies = -cpu_seconds(processes + NODES, PROXIES);
    int reads = send_load(poller, proxies, SECONDS, took);
    in_nodes += cpu_seconds(processes, NODES), in_proxies += cpu_seconds(processes + NODES, PROXIES);
    qsort(took, reads, sizeof *took, by_size);
    printf("%d reads: p50 %.0f µs, p99 %.0f µs. CPU a read: %.0f µs in the nodes, %.0f µs in the proxies.\n", reads,
           took[reads / 2] * 1e6, took[reads * 99 / 100] * 1e6, in_nodes / reads * 1e6, in_proxies / reads * 1e6);
}
