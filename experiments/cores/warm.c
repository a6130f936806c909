#include <sys/mman.h>
#include <stdlib.h>
#include <unistd.h>
#include <sys/wait.h>
#include <pthread.h>
char*p;long n;void*f(void*a){madvise(p+(long)a*(n/8),n/8,23);return 0;}
int main(int c,char**v){n=atol(v[1])<<30;p=mmap(0,n,3,MAP_PRIVATE|MAP_ANONYMOUS,-1,0);madvise(p,n,14);pthread_t t[8];for(long i=0;i<8;i++)pthread_create(t+i,0,f,(void*)i);for(int i=0;i<8;i++)pthread_join(t[i],0);}
