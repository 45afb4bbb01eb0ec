var Vw=r=>r/2**32|0,Gw=r=>r>>>0;function Zh(r,e,t,n){let s=Vw(t),o=Gw(t);r.setUint32(e,n?o:s,n),r.setUint32(e+4,n?s:o,n)}function Ti(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}var Li=r=>r?`"${r}" `:"";function Nr(r,e=""){if(typeof r!="number")throw new TypeError(Li(e)+"expected number, got "+typeof r);if(!Number.isSafeInteger(r)||r<0)throw new RangeError(Li(e)+"expected integer >= 0, got "+r);return r}function Qh(r,e=""){if(typeof r!="boolean")throw new TypeError(Li(e)+"expected boolean, got type="+typeof r);return r}function Xt(r,e,t=""){if(Ti(r)&&(e===void 0||r.length===e))return r;e!==void 0&&Nr(
e,"length");let n=Ti(r),s=e!==void 0?` of length ${e}`:"",o=n?`length=${r.length}`:`type=${typeof r}`,i=Li(t)+"expected Uint8Array"+s+", got "+o;throw n?new RangeError(i):new TypeError(i)}function rl(r,e=!0){if(e!==!0&&e!==!1)throw new TypeError('"checkFinished" expected boolean, got type='+typeof e);if(r.destroyed)throw new Error("hash was destroyed");if(e&&r.finished)throw new Error(
"digest() was already called")}function ed(r,e){Xt(r,void 0,"output");let t=e.outputLen;if(!(r.length>=t))throw new RangeError('"output" expected length >= '+t)}function Ii(...r){for(let e=0;e<r.length;e++)r[e].fill(0)}function nl(r){return new DataView(r.buffer,r.byteOffset,r.byteLength)}var td=typeof Uint8Array.from([]).toHex=="function"&&typeof Uint8Array.fromHex=="function",Xw=Array.from({length:256},(r,e)=>e.toString(16).padStart(2,"0"));function Xe(r){if(Xt(r),td)return r.toHex();
let e=[],t="";for(let n of r)e.push(Xw[n]),e.length===4096&&(t+=e.join(""),e.length=0);return t+e.join("")}function Jh(r){return r>=48&&r<=57?r-48:r>=65&&r<=70?r-55:r>=97&&r<=102?r-87:void 0}function Ke(r){
if(typeof r!="string")throw new TypeError("hex string expected, got "+typeof r);if(td)try{return Uint8Array.fromHex(r)}catch(s){throw s instanceof SyntaxError?new RangeError(s.message):s}let e=r.length,
t=e/2;if(e%2)throw new RangeError("hex string expected, got unpadded hex of length "+e);let n=new Uint8Array(t);for(let s=0,o=0;s<t;s++,o+=2){let i=Jh(r.charCodeAt(o)),a=Jh(r.charCodeAt(o+1));if(i===void 0||
a===void 0){let c=r[o]+r[o+1];throw new RangeError('hex string expected, got non-hex character "'+c+'" at index '+o)}n[s]=i*16+a}return n}function Pt(...r){let e=0;for(let n=0;n<r.length;n++){let s=r[n];Xt(s),e+=s.length}let t=new Uint8Array(e);for(let n=0,s=0;n<r.length;n++){let o=r[n];t.set(o,s),s+=o.length}return t}function sl(r,e,t,n=!1){let s=Uint8Array.prototype,o=Object.getPrototypeOf,i=ArrayBuffer.isView,a=Object.prototype.hasOwnProperty,c=Object.getOwnPropertyDescriptor(o(s),Symbol.toStringTag).get;return Object.
freeze(Object.assign((l,u)=>n&&u!==void 0||!i(l)||o(l)!==s||c.call(l)!=="Uint8Array"||a.call(l,"length")||a.call(l,"buffer")||a.call(l,"byteOffset")||a.call(l,"byteLength")||l.length>e?r(l,u):t(l,l.length),
r))}function Yw(r,e,t){let n=e(void 0);return r.outputLen=n.outputLen,r.blockLen=n.blockLen,r.canXOF=n.canXOF,r.create=s=>e(s),t&&Object.assign(r,t),Object.freeze(r)}function ol(r,e){return Yw((n,s)=>{
let o=r(s);try{return o.update(n).digest()}catch(i){throw o.destroy(),i}},r,e)}function Ss(r=32){Nr(r,"bytesLength");let e=typeof globalThis=="object"?globalThis.crypto:null;if(typeof e?.getRandomValues!="function")throw new Error("crypto.getRandomValues must be defined");if(r>65536)
throw new RangeError(`"bytesLength" expected <= 65536, got ${r}`);return e.getRandomValues(new Uint8Array(r))}var il=r=>({oid:Uint8Array.from([6,9,96,134,72,1,101,3,4,2,r])});var uo=class{blockLen;outputLen;canXOF=!1;padOffset;isLE;buffer;view;finished=!1;length=0;pos=0;destroyed=!1;constructor(e,t,n,s){Nr(e,"blockLen"),Nr(t,"outputLen"),Nr(n,"padOffset"),Qh(s,"isLE"),this.
blockLen=e,this.outputLen=t,this.padOffset=n,this.isLE=s,this.buffer=new Uint8Array(e),this.view=nl(this.buffer)}update(e){rl(this),Xt(e);let{view:t,buffer:n,blockLen:s}=this,o=e.length,i=!1;for(let a=0;a<
o;){let c=Math.min(s-this.pos,o-a);if(c===s){if(o-a<2*s&&e.byteLength-a>=s){n.set(o===s?e:e.subarray(a,a+s)),this.process(t,0),n.fill(0),a+=s,i=!0;continue}let f=nl(e);for(;s<=o-a;a+=s)this.process(f,
a);i=!0;continue}n.set(a===0&&c===o?e:e.subarray(a,a+c),this.pos),this.pos+=c,a+=c,this.pos===s&&(this.process(t,0),this.pos=0,i=!0)}return this.length+=e.length,i&&this.roundClean(),this}digestInto(e){
rl(this),ed(e,this),this.finished=!0;let{buffer:t,view:n,blockLen:s,isLE:o}=this,{pos:i}=this;t[i++]=128,t.fill(0,i),this.padOffset>s-i&&(this.process(n,0),t.fill(0)),Zh(n,s-8,this.length*8,o),this.process(
n,0),this.roundClean();let a=this.outputLen,c=a/4,f=this.get();if(a%4||c>f.length)throw new Error("invalid outputLen");for(let l=0,u=0;l<c;l++,u+=4){let h=f[l];o?(e[u]=h,e[u+1]=h>>>8,e[u+2]=h>>>16,e[u+
3]=h>>>24):(e[u]=h>>>24,e[u+1]=h>>>16,e[u+2]=h>>>8,e[u+3]=h)}}digest(){let{buffer:e,outputLen:t}=this;this.digestInto(e);let n=e.slice(0,t);return this.destroy(),n}_cloneIntoMeta(e){let{buffer:t,length:n,
finished:s,destroyed:o,pos:i}=this;return e.destroyed=o,e.finished=s,e.length=n,e.pos=i,i&&e.buffer.set(t),e}clone(){return this._cloneInto()}};function al(r,e,t){let n=0;for(let s=2,o=0;o<r.length;s++){
let i=2;for(;s%i;)i++;if(i===s){let a=e(s)%1*4294967296|0;r[o++]=a,n=(n<<5)-n+a|0}}if(n!==t)throw new Error("invalid SHA2 constants");return r}var cl=al(new Uint32Array(8),Math.sqrt,-1516613119);var fl=Uint32Array.from([1779033703,4089235720,3144134277,2227873595,1013904242,4271175723,2773480762,1595750129,1359893119,2917565137,2600822924,725511199,528734635,4215389547,1541459225,327033209]);var rd=al(new Int32Array(64),Math.cbrt,-366505483),_i=new Int32Array(new ArrayBuffer(64)),ll=!1;function od(r,e,t){r[e]=t>>>24,r[e+1]=t>>>16,r[e+2]=t>>>8,r[e+3]=t}var Zw=new Int32Array(8);function id(r,e){
let t=r[0],n=r[1],s=r[2],o=r[3],i=r[4],a=r[5],c=r[6],f=r[7],l=0,u=0;for(let h=0;h<64;h+=2){let d=h&15,p=e[d];if(h>=16){let y=e[d+1&15],w=e[d+14&15];p=(p+((y>>>7|y<<25)^(y>>>18|y<<14)^y>>>3)|0)+(e[d+9&
15]+((w>>>17|w<<15)^(w>>>19|w<<13)^w>>>10)|0)|0,e[d]=p}l=((f+rd[h]|0)+p|0)+(c^i&(a^c))|0,l=l+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|
0,f=c,c=a,a=i,i=o+l|0,o=s,s=n,n=t,t=l+u|0;let g=h+1&15,m=e[g];if(h>=16){let y=e[g+1&15],w=e[g+14&15];m=(m+((y>>>7|y<<25)^(y>>>18|y<<14)^y>>>3)|0)+(e[g+9&15]+((w>>>17|w<<15)^(w>>>19|w<<13)^w>>>10)|0)|0,
e[g]=m}l=((f+rd[h+1]|0)+m|0)+(c^i&(a^c))|0,l=l+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|0,f=c,c=a,a=i,i=o+l|0,o=s,s=n,n=t,t=l+u|0}r[0]=
t+r[0]|0,r[1]=n+r[1]|0,r[2]=s+r[2]|0,r[3]=o+r[3]|0,r[4]=i+r[4]|0,r[5]=a+r[5]|0,r[6]=c+r[6]|0,r[7]=f+r[7]|0}function Jw(r,e,t,n,s,o){o.set(t);for(let a=0;;a+=64){let c=Math.min(64,Math.max(0,e-a)),f=0;
for(;f+4<=c;f+=4){let d=a+f;s[f>>>2]=r[d]<<24|r[d+1]<<16|r[d+2]<<8|r[d+3]}for(let d=f>>>2;d<16;d++)s[d]=0;let l=0,u=24;for(;f<c;f++,u-=8)l|=r[a+f]<<u;e>=a&&c<64&&(s[f>>>2]=l|128<<u);let h=e-a<56;if(h&&
(s[15]=e*8),id(o,s),h)break}let i=new Uint8Array(n);for(let a=0;a<n;a+=4)od(i,a,o[a>>>2]);return i}function Qw(r,e,t,n){let s=!ll,o=s?_i:new Int32Array(16),i=s?Zw:new Int32Array(8);s&&(ll=!0);try{return Jw(
r,e,t,n,o,i)}finally{for(let a=0;a<16;a++)o[a]=0;for(let a=0;a<8;a++)i[a]=0;s&&(ll=!1)}}function ey(r,e){let t=r.outputLen;return sl(r,119,(n,s)=>Qw(n,s,e,t))}var hl=class extends uo{S;constructor(e,t){
super(64,e,8,!1);let n=new Int32Array(8);n.set(t),this.S=n}get(){return this.S}_cloneInto(e){return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let n=0;n<16;n++,t+=
4)_i[n]=e.getInt32(t,!1);id(this.S,_i)}roundClean(){for(let e=0;e<16;e++)_i[e]=0}destroy(){this.destroyed=!0,this.buffer.fill(0);for(let e=0;e<8;e++)this.S[e]=0}},dl=class extends hl{constructor(){super(
32,cl)}};var nd=(()=>{let r=new Uint32Array(160),e=BigInt,t=e(2),n=e(3),s=e(2**32);for(let o=2,i=0;i<160;o++){let a=2;for(;o%a;)a++;if(a<o)continue;let c=e(o)<<e(192),f=e(Math.ceil(Math.cbrt(o)*2**40))<<e(24),
l;do l=f,f=(t*l+c/(l*l))/n;while(f<l);r[i++]=Number(l/s),r[i++]=Number(l%s)}return r})(),Ci=new Uint32Array(16),Bi=new Uint32Array(16),ty=new Int32Array(16),ul=!1;function ad(r,e,t){let n=r[0]|0,s=r[1]|
0,o=r[2]|0,i=r[3]|0,a=r[4]|0,c=r[5]|0,f=r[6]|0,l=r[7]|0,u=r[8]|0,h=r[9]|0,d=r[10]|0,p=r[11]|0,g=r[12]|0,m=r[13]|0,y=r[14]|0,w=r[15]|0;for(let b=0;b<80;b++){let E=b&15;if(b>=16){let A=e[E+1&15],N=t[E+1&
15],D=e[E+14&15],X=t[E+14&15],oe=A>>>1^N<<31^A>>>8^N<<24^A>>>7,ie=A<<31^N>>>1^A<<24^N>>>8^A<<25^N>>>7,te=D>>>19^X<<13^D<<3^X>>>29^D>>>6,be=D<<13^X>>>19^D>>>29^X<<3^D<<26^X>>>6,Pe=t[E+9&15]+t[E]+(ie>>>
0)+(be>>>0);e[E]=e[E+9&15]+e[E]+oe+te+(Pe/2**32|0),t[E]=Pe}let M=u>>>14^h<<18^u>>>18^h<<14^u<<23^h>>>9,U=u<<18^h>>>14^u<<14^h>>>18^u>>>9^h<<23,L=(w>>>0)+nd[2*b+1]+t[E]+((m^h&(p^m))>>>0)+(U>>>0),J=y+nd[2*
b]+e[E]+(g^u&(d^g))+M,j=n>>>28^s<<4^n<<30^s>>>2^n<<25^s>>>7,F=n<<4^s>>>28^n>>>2^s<<30^n>>>7^s<<25,Q=n&o^a&(n^o),q=s&i^c&(s^i);y=g,w=m,g=d,m=p,d=u,p=h;let K=(l>>>0)+L;u=f+J+(K/2**32|0)|0,h=K|0,f=a,l=c,
a=o,c=i,o=n,i=s;let $=L+(F>>>0)+(q>>>0);n=J+j+Q+($/2**32|0)|0,s=$|0}let k=(r[1]>>>0)+(s>>>0);r[0]+=n+(k/2**32|0),r[1]=k,k=(r[3]>>>0)+(i>>>0),r[2]+=o+(k/2**32|0),r[3]=k,k=(r[5]>>>0)+(c>>>0),r[4]+=a+(k/
2**32|0),r[5]=k,k=(r[7]>>>0)+(l>>>0),r[6]+=f+(k/2**32|0),r[7]=k,k=(r[9]>>>0)+(h>>>0),r[8]+=u+(k/2**32|0),r[9]=k,k=(r[11]>>>0)+(p>>>0),r[10]+=d+(k/2**32|0),r[11]=k,k=(r[13]>>>0)+(m>>>0),r[12]+=g+(k/2**
32|0),r[13]=k,k=(r[15]>>>0)+(w>>>0),r[14]+=y+(k/2**32|0),r[15]=k}function sd(r,e,t){if(t+4<=e)return r[t]<<24|r[t+1]<<16|r[t+2]<<8|r[t+3];let n=0;for(let s=0;s<4&&t+s<=e;s++)n|=(t+s<e?r[t+s]:128)<<24-
8*s;return n}function ry(r,e,t,n,s,o,i){s.set(t);let a=e<112?128:256;for(let f=0;f<a;f+=128){for(let l=0;l<16;l++)o[l]=sd(r,e,f+l*8),i[l]=sd(r,e,f+l*8+4);f+128===a&&(i[15]=e*8),ad(s,o,i)}let c=new Uint8Array(
n);for(let f=0;f<n;f+=4)od(c,f,s[f>>>2]);return c}function ny(r,e,t,n){let s=!ul,o=s?ty:new Int32Array(16),i=s?Ci:new Uint32Array(16),a=s?Bi:new Uint32Array(16);s&&(ul=!0);try{return ry(r,e,t,n,o,i,a)}finally{
Ii(o,i,a),s&&(ul=!1)}}function sy(r,e){let t=r.outputLen;return sl(r,239,(n,s)=>ny(n,s,e,t))}var pl=class extends uo{S;constructor(e,t){super(128,e,16,!1),this.S=new Int32Array(t)}get(){return this.S}_cloneInto(e){
return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let n=0;n<16;n++,t+=8)Ci[n]=e.getUint32(t),Bi[n]=e.getUint32(t+4);ad(this.S,Ci,Bi)}roundClean(){Ii(Ci,Bi)}destroy(){
this.destroyed=!0,Ii(this.buffer,this.S)}},ml=class extends pl{constructor(){super(64,fl)}};var Ni=ey(ol(()=>new dl,il(1)),cl);var gl=sy(ol(()=>new ml,il(3)),fl);var Te=class extends Error{failure;name="Lie";constructor(e){super(`a server's answer failed the check "${e}"`),this.failure=e}};function x(r,e){if(!r)throw new Te(e)}var wl=Array.from("0123456789abcdef",r=>r.charCodeAt(0)),cd=Int8Array.from({length:128},(r,e)=>wl.indexOf(e)),oy=54e4,Yt=class{bytes;offset=0;items=0;constructor(e){this.bytes=e}count(e){let t=this.length(
e);return this.items+=t,x(this.items<=oy+this.bytes.length/32,"Malformed"),t}get left(){return this.bytes.length-this.offset}skip(e){return x(e<=this.left,"Malformed"),this.offset+=e,this.offset-e}take(e){
return this.bytes.subarray(this.skip(e),this.offset)}hex(e){let t=[];for(let n=this.skip(e);n<this.offset;n++){let s=this.bytes[n];t.push(wl[s>>4],wl[s&15])}return String.fromCharCode(...t)}number(e){
let t=0;for(let n=this.skip(e),s=this.offset-1;s>=n;s--)t=t*256+this.bytes[s];return t}length(e=2**31-1){let t=0;for(let n=0;n<5;n++){let s=this.number(1);if(t+=(s&127)*128**n,s<128)return x((s>0||n===
0)&&t<=e&&t<=this.left,"Malformed"),t}throw new Te("Malformed")}},ho=class{buffer=new Uint8Array(64);size=0;grow(e){if(this.size+e>this.buffer.length){let t=new Uint8Array(2*(this.size+e));t.set(this.
buffer),this.buffer=t}return this.size+=e,this.size-e}put(e){let t=this.grow(e.length);this.buffer.set(e,t)}hex(e){let t=this.grow(e.length/2),{buffer:n}=this;for(let s=t,o=0;o<e.length;s++,o+=2){let i=(cd[e.
charCodeAt(o)]??-1)<<4|(cd[e.charCodeAt(o+1)]??-1);if(i<0)throw new RangeError("expected lower-case hexadecimal digits");n[s]=i}}text(e){let t=/^[ -~]{0,64}$/.test(e)?null:wr(e);if(this.length((t??e).
length),t)this.put(t);else for(let n=0;n<e.length;n++)this.number(1,e.charCodeAt(n))}number(e,t){if(!Number.isInteger(t)||t<0||t>=256**e)throw new RangeError(`${t} does not fit in ${e} bytes`);for(let n=this.
grow(e),s=t;n<this.size;n++,s>>>=8)this.buffer[n]=s}length(e){let t=e;for(;t>=128;t>>>=7)this.number(1,t&127|128);this.number(1,t)}clear(){this.size=0}finish(){return this.buffer.subarray(0,this.size)}};
function se(r,e){let t=new ho;return r.write(t,e),t.finish()}function Ne(r,e){let t=new Yt(e),n=r.read(t);return x(t.left===0,"Malformed"),n}function fd(r,e){let t=new Yt(e),n=r.read(t),s=new Map;for(let o=-1;t.left>0;){let i=t.number(1);x(i>o,"Malformed"),s.set(i,t.take(t.length())),o=i}return{value:n,additions:s}}function ld(r){return{read:e=>e.
number(r),write:(e,t)=>e.number(r,t)}}var pt=ld(1),I=ld(4),_={read:r=>BigInt(r.number(4))+(BigInt(r.number(4))<<32n),write(r,e){r.number(4,Number(e&0xffffffffn)),r.number(4,Number(e>>32n))}};function mt(...r){
return{read(e){let t=r[e.number(1)];return x(t!==void 0,"Malformed"),t},write(e,t){let n=r.indexOf(t);if(n<0)throw new RangeError(`${String(t)} is not one of ${r.join(", ")}`);e.number(1,n)}}}var Be=mt(
!1,!0),nt={read:r=>new Uint8Array(r.take(r.length())),write(r,e){r.length(e.length),r.put(e)}},iy=new TextDecoder("utf-8",{fatal:!0,ignoreBOM:!0}),ay=new TextEncoder;function wr(r){return ay.encode(r)}
var xe={read(r){try{return iy.decode(r.take(r.length()))}catch{throw new Te("Malformed")}},write:(r,e)=>r.text(e)};function an(r){return{read:e=>e.hex(r),write(e,t){if(t.length!==2*r)throw new RangeError(
`expected ${2*r} hexadecimal digits`);e.hex(t)}}}function P(r){return{read:e=>Be.read(e)?r.read(e):null,write(e,t){Be.write(e,t!==null),t!==null&&r.write(e,t)}}}function T(r,e){return{read(t){let n=[];
for(let s=t.count(e);s>0;s--)n.push(r.read(t));return n},write(t,n){t.length(n.length);for(let s of n)r.write(t,s)}}}function le(r,e){return{read:t=>[r.read(t),e.read(t)],write(t,n){r.write(t,n[0]),e.
write(t,n[1])}}}function ud(r,e){let t=T(le(xe,r),e),n=([s])=>Xe(se(xe,s));return{read(s){let o=t.read(s),i=o.map(n);return x(i.every((a,c)=>(i[c-1]??"")<a),"Malformed"),new Map(o)},write:(s,o)=>t.write(
s,[...o].sort((i,a)=>n(i)<n(a)?-1:1))}}function R(r){let e=Object.entries(r).map(([t,n])=>({name:t,field:n}));return{read(t){let n={};for(let{name:s,field:o}of e)n[s]=o.read(t);return n},write(t,n){for(let{
name:s,field:o}of e)o.write(t,n[s])}}}function Hi(r,e){return{read:t=>Object.assign(r.read(t),e.read(t)),write(t,n){r.write(t,n),e.write(t,n)}}}function Es(r,e){let[t,n]=[mt(0,1,2),P(r)];return{read(s){
let o=t.read(s);return o===2?[n.read(s),e.read(s)]:[o===1?r.read(s):null,void 0]},write(s,[o,i]){i!==void 0&&t.write(s,2),n.write(s,o),i!==void 0&&e.write(s,i)}}}function As(r,e,t){return{read:n=>e(r.
read(n)),write:(n,s)=>r.write(n,t(s))}}var po={value:mt()};function ge(r){let e=Object.entries(r).map(([n,s])=>({kind:n,body:R(s)})),t=mt(...e);return{read(n){let{kind:s,body:o}=t.read(n);return{kind:s,
...o.read(n)}},write(n,s){let o=e.find(({kind:i})=>i===s.kind);if(!o)throw new RangeError(`unknown kind ${String(s.kind)}`);t.write(n,o),o.body.write(n,s)}}}var Os=3,yr=1,hd=2,lt=3,cn=1,mo=5,S=an(32),C=an(32),$e=an(64),st=an(16),Ee="00".repeat(32);function ce(r){return R({value:r,signature:$e})}var yl=mt("Member","Moderator","Owner"),go=mt("SinceJoin","Fu\
ll"),Ui=R({name:xe,home:P(C)}),xl=ge({Salt:{value:st},Hash:{value:S}}),Pi=R({position:_,cover:xl}),bl=an(16),cy=ge({Homeless:{},Home:{home:C},Demoted:{home:P(C),demoted:_},Named:{home:P(C),demoted:P(_),
naming:Pi},Keyed:{home:P(C),demoted:P(_),naming:P(Pi),recovery:bl,number:I}}),xr=As(R({role:yl,joined:_,joined_at:I,floor:_,name:xe,end:cy}),({role:r,joined:e,joined_at:t,floor:n,name:s,end:o})=>{let i={
name:s,home:"home"in o?o.home:null},[a,c]=["demoted"in o?o.demoted:null,"naming"in o?o.naming:null],f=o.kind==="Keyed"?{recovery:o.recovery,number:o.number}:{recovery:null,number:0};return{role:r,joined:e,
joined_at:t,floor:n,profile:i,demoted:a,naming:c,keys:f}},({role:r,joined:e,joined_at:t,floor:n,profile:{name:s,home:o},demoted:i,naming:a,keys:{recovery:c,number:f}})=>{let l=u=>({role:r,joined:e,joined_at:t,
floor:n,name:s,end:u});return l(c?{kind:"Keyed",home:o,demoted:i,naming:a,recovery:c,number:f}:a?{kind:"Named",home:o,demoted:i,naming:a}:i!==null?{kind:"Demoted",home:o,demoted:i}:o===null?{kind:"Hom\
eless"}:{kind:"Home",home:o})}),dd=R({expires:I,uses:P(I)}),fy=R({maker:C,position:_,use:ge({Link:{},Offer:{},Gated:{gate:R({is_paused:Be,per_minute:P(I)})}})}),Di=As(R({expires:I,end:Es(I,fy)}),({expires:r,
end:[e,t]})=>({expires:r,uses:e,origin:t?{maker:t.maker,position:t.position,is_offer:t.use.kind==="Offer"}:null,gate:t?.use.kind==="Gated"?t.use.gate:{is_paused:!1,per_minute:null}}),({expires:r,uses:e,
origin:t,gate:n})=>{let s={kind:t?.is_offer?"Offer":"Link"},o=n.is_paused||n.per_minute!==null?{kind:"Gated",gate:n}:s;return{expires:r,end:[e,t?{...t,use:o}:void 0]}}),vl=R({user:C,time:I}),ly=R({read_only:Be,
slow_s:I,no_circles:Be,guarded:Be,heir:P(C),closed:Be}),kl={read_only:!1,slow_s:0,no_circles:!1,guarded:!1,heir:null,closed:!1},Fi=As(R({name:xe,topic:xe,full_since:P(_),retention_s:P(I),keys_open:Be,
keys:ud(nt,128),end:Es(_,Es(vl,R({losses:T(_,1024),namings:le(P(Pi),P(Pi)),rules:ly})))}),({end:[r,e],...t})=>({...t,seal:r,format:e===void 0?yr:e[1]===void 0?hd:lt,closed:e?.[0]??null,losses:e?.[1]?.
losses??[],namings:e?.[1]?.namings??[null,null],rules:e?.[1]?.rules??kl}),({seal:r,format:e,closed:t,losses:n,namings:s,rules:o,...i})=>{let a=[t,e>hd?{losses:n,namings:s,rules:o}:void 0];return{...i,
end:[r,e>yr?a:void 0]}}),Nn=R({settings:S,roster:S,members:_,bans:S,invites:S}),wo=ge({Settings:{value:S},Roster:{root:S,members:_},Bans:{value:S},Invites:{value:S}});function yo(r){return ge({Empty:{},
Leaf:{key:C,value:r},Branch:{},Pruned:{value:S}})}var Ms=R({version:pt,owner:C,server:C,salt:st}),Rs=R({version:pt,group:S,previous:S,tenure:I,server:C}),ji=R({order:ce(Rs),key:C}),Ts=R({version:pt,group:S,previous:S,owner:C}),uy=R({shared:I,records:nt,
owner:C,owner_key:C,has_standing_order:Be}),hy=R({shared:I,records:nt}),dy=R({left:T(S),carried:T(hy),owner:C,owner_keys:T(C),keeps_standing_order:Be}),xo=As(R({version:pt,group:S,after:S,server:C,rest:Es(
uy,dy)}),({rest:[r,e],...t})=>({...t,overrules:r,settles:e??null}),({overrules:r,settles:e,...t})=>({...t,rest:[r,e??void 0]})),Sl=R({version:pt,group:S,previous:S,tenure:I,server:C,key:C,number:I,copied:I,
order:P(ce(xo)),entrustment:P($e)}),py=ge({StandingOrder:{value:Be},Standby:{value:P(C)},OwnerKey:{value:C}}),fn=R({version:pt,group:S,previous:S,change:py}),gt=ge({Genesis:{charter:ce(Ms),key:C,signature:$e},
Handoff:{succession:ce(ji),release:$e},Owner:{change:ce(Ts),witness:$e},Loss:{value:Sl,signature:$e},Amendment:{amendment:ce(fn),consent:P($e),witness:$e}}),Ye=R({server:C,addresses:T(xe,8)}),qi=R({hint:Ye,
serial:_,name:xe,web:P(xe)}),pd=ge({Card:{value:ce(qi)},Hint:{value:Ye}}),Tt=R({skipped:I,records:T(gt),card:P(ce(qi))});var Zt=R({recovery:C,appointment:$e,number:I,key:C,signature:$e}),md=ge({First:{},Appointing:{value:bl},Certified:{value:Zt}}),El=ge({First:{value:S},Group:{id:S,hints:T(Ye)},Handle:{value:xe}}),Al=R(
{number:P(I),bytes:nt}),Ol=R({version:_,bytes:nt}),Ml=R({user:C,certificate:Zt,notes:T(Al),groups:T(S),markers:P(Ol)}),Ki=R({home:C,vault:Ml}),$i=R({home:C,recovery:C}),Wi=R({user:C,home:C,handle:xe,place:_});var my=ge({ReadOnly:{value:Be},SlowS:{value:I},NoCircles:{value:Be},Guarded:{value:Be},Heir:{value:P(C)},Closed:{value:Be}}),gy=ge({Name:{value:xe},Topic:{value:xe},History:{value:go},RetentionS:{value:P(
I)},KeysOpen:{value:Be},Key:{name:xe,value:P(nt)},Rule:{value:my}}),Hr=ge({Message:{content_type:xe,body:nt},Create:{name:xe,history:go,profile:Ui},Join:{invite:C,proof:$e,profile:Ui},Add:{user:C},Leave:{},
Kick:{user:C},Ban:{user:C},Unban:{user:C},SetRole:{user:C,role:yl},SetProfile:{value:Ui},Set:{value:gy},Invite:{key:C,terms:dd},Revoke:{key:C},Retract:{position:_,salt_hash:S},Purge:{ranges:T(R({start:_,
end:_}))},PassOwnership:{user:C,record:P(ce(Ts))},Removal:{user:C},Expire:{before:_,retention_s:I},Seal:{position:_,previous:S,server:C},HandoffAborted:{server:C},Upgrade:{},Offer:{user:C},Accept:{},Decline:{},
Close:{value:vl},Home:{home:C,contacts:T(pd,4)},SetName:{value:xe},SetHome:{value:P(C)},Loss:{tenure:I,first_lost:_,owner:P(R({user:C,is_admitted:Be}))},Certify:{user:C,certificate:Zt},PauseInvite:{key:C,
is_paused:Be},RateInvite:{key:C,per_minute:P(I)},Standby:{value:P(Ye)},Missing:{ranges:T(R({start:_,end:_}))}}),gd=R({turn:P(I),covers:T(P(xl),2),signer:md}),bo={turn:null,covers:[],signer:{kind:"Firs\
t"}},wd=R({version:pt,author:C,salt:st,deadline:I,content:Hr}),Rl={read(r){let e=wd.read(r);return Object.assign(e,{annex:e.version<lt?bo:gd.read(r)})},write(r,e){wd.write(r,e),e.version>=lt&&gd.write(
r,e.annex)}},Hn=Hi(Rl,R({signature:$e})),xt=R({stream:S,entry:Hn}),wy=mt("Message","Purge","State","Seal"),yd=ge({Full:{time:I,entry:Hn,changes:T(wo)},Withheld:{time:I,author:S,entry:S,purge:_},Stripped:{
time:I,entry:Hn,changes:T(wo),purge:_}}),Pr=R({stream:S,position:_,previous:S,tree:S,tenure:I,time:I,class:wy,messages:_,state:S,author:S,entry:S}),ln=R({stream:S,position:_,id:S}),xd=R({position:_,previous:S,
peaks:T(S),roots:Nn,messages:_,tenure:I,time:I});var Vi=mt("NoAccess","InviteInvalid","Banned","AlreadyMember","NotAllowed","NoSuchTarget","TooLarge","Misplaced","OwnerMustStay","DeadlinePassed","DeadlineTooFar","BadSignature","WrongHome","StaleChai\
n","HandoffUnderWay","NotMember","Unsettled","WrongTurn","WrongKey","ReadOnly","SlowMode","NoCircles","Guarded","InvitePaused","InviteBusy","GroupClosed","NeedsPhrase"),yy={read(r){let e=Vi.read(r);return e===
"WrongTurn"||e==="WrongKey"||e==="SlowMode"||e==="InviteBusy"?{kind:e,value:I.read(r)}:e},write(r,e){Vi.write(r,br(e)),typeof e!="string"&&I.write(r,e.value)}};function br(r){return typeof r=="string"?
r:r.kind}function Gi(r){return Ll(r,"WrongTurn")}function Ll(r,e){let t=r?.kind==="Refused"&&r.value;return typeof t=="object"&&t.kind===e?t.value:null}var xy=R({circle:S,name:xe,maker:C,expires:I}),by=ge(
{SourceUnconfirmed:{},TargetUnconfirmed:{},TargetAhead:{value:I},TargetBehind:{value:I}}),vy=ge({Declined:{},Stalled:{},CopyFailed:{},Incompatible:{value:pt},NoRoom:{},Clocks:{value:by}}),Il=ge({Committed:{
value:Pr},Joined:{},Refused:{value:yy},Handoff:{value:vy},Pages:{value:S},Offers:{value:T(xy,256)},Homes:{homes:T(Ye,3),last:S},Attempt:{value:_},Seal:{value:P(Hn)},Among:{index:I,siblings:T(S,11)},Returns:{
value:T(le(S,_),2048)},Own:{value:T(le(_,S),1024)}}),vr=R({group:S,tenure:I,time:I,request:P(S),heads:T(ln,2048),verdicts:T(Il,258)}),Tl=R({opening:xd,slots:nt,closing:T(S)}),_l=R({positions:R({start:_,
end:_}),subtrees:T(S,106),last:ge({Id:{value:S},Header:{value:Pr}}),changes:T(wo,4)}),ky=R({span:Tl,skips:nt,purges:T(Tl)}),Pn=2048,zi=524288,Sy=R({head:P(R({header:Pr,peaks:T(S),roots:Nn})),settings:Fi,
membership:T(yo(xr),zi),seal:P(Tl),known:P(R({header:Pr,peaks:T(S),closing:T(S)})),page:P(ky),warrants:T(Hn)}),Ey=ge({Roster:{value:T(yo(xr),zi)},Bans:{value:T(yo(_),zi)},Invites:{value:T(yo(Di),zi)}}),
Ay=ge({Slots:{value:nt},Skip:{value:_l}}),Oy=R({what:mt("Group","DeletedGroup","User"),reason:xe}),Cl=ge({Bytes:{retry_after_s:I},Length:{bytes_max:I},Circles:{most:I},Registrations:{retry_after_s:I}}),
My=ge({Busy:{retry_after_ms:I},Unavailable:{},UnknownGroup:{},NotRegistered:{},HandleTaken:{},NotAllowed:{},BadRequest:{value:xe},Stopped:{},Full:{},Blocked:{value:Oy},OverQuota:{value:Cl},BadToken:{},
Overtaken:{place:_}}),Xi=R({server:C,nonce:st}),Ry=ge({Waiting:{},Idle:{},UpstreamDown:{},Check:{value:Xi},CutOff:{}}),Yi=R({salt:st,bytes:nt}),Ur=ce(vr),bd=ge({Chain:{value:Tt},Verdicts:{value:Ur},Snapshot:{
statement:Ur,streams:T(Sy,Pn)},Listing:{statement:Ur,header:Pr,roots:Nn,through:S,rows:Ey},Tail:{statement:Ur,steps:T(Ay,16384),warrants:T(Hn)},Renew:{},Done:{},Problem:{value:My},Status:{value:Ry},Offers:{},
Attested:{value:ce(Xi)},Parcel:{value:Yi},Vouch:po,Branches:{chain:Tt,rivals:T(Tt,4)},Vault:{value:Ml},Lag:{value:P(I)},Markers:{value:Ol}}),Ty=R({header:Pr,peaks:T(S),start:_,before:T(S),ids:T(S,4096),
closing:T(S)}),un=ge({Fork:{group:S,records:T(gt),first:Ur,second:Ur},BeyondSeal:{group:S,records:T(gt),statement:Ur,seal:xt},Branches:{group:S,records:T(gt),first:gt,second:gt},OtherPast:{group:S,records:T(
gt),first:Ur,second:Ur,past:Ty}});var Zi=R({user:C,home:C,group:S,known:I,tenure:I,last:P(S),hints:T(Ye),certificate:P(Zt)}),Ji=R({user:C,home:C,handle:xe,certificate:P(Zt),place:_}),ea=R({group:S,tenure:I,record:P(S),nonce:st,entries:T(
xt),home:P(Ye),sealed:P(R({from:C,parcel:Yi}))}),Ly=ge({From:{start:_,count:I},Before:{end:_,count:I},MessagesFrom:{start:_,end:_,count:I},MessagesBefore:{start:_,end:_,count:I}}),Bl=R({stream:S,known:P(
_),window:Ly}),Iy=mt("Full","Messages","Heads"),_y=mt("Roster","Bans","Invites"),Cy=ge({Open:{joins:T(xt),wants:T(Bl),tail:P(Iy),home:P(Ye)},Read:{value:Bl},List:{stream:S,map:_y,from:S,rows:I},HandOff:{
order:ce(Rs),target:Ye,attempt:P(_)},Heads:{},Offers:{after:S},Homes:{},Seal:{stream:S,tenure:I},Own:{stream:S,from:_},Members:{want:Bl,users:T(C)}}),ta=R({group:S,tenure:I,record:P(S),user:C,via:P(C),
nonce:st,expires:I,operation:Cy,certificate:P(Zt)}),By=ge({Submit:{value:ea},Ask:{ask:ce(ta),secret:st}}),Qi=R({server:C,group:S,chain:Tt}),Ny=R({heads:T(ln),homes:T(Ye),statements:T(ce(vr))}),Nl=R({server:C,
group:S,records:T(gt),attempt:_,terms:P(Ny)}),Hl=R({server:C,group:S,tenure:I,parcel:P(Yi)}),vd=R({certificate:Zt,signature:$e}),kd=ge({Chain:{group:S,known:I,last:P(S)},Lookup:{value:ce(Zi)},Submit:{
value:ea},Ask:{value:ce(ta)},Register:{value:ce(Ji)},Found:{value:ce(Ms)},Witness:{group:S,chain:Tt,statement:P(ce(vr))},ViaHome:{lookup:ce(Zi),request:By,time_left_ms:I,chain:P(Tt)},Attest:{value:st},
Reached:{value:ce(Xi)},Endorse:{value:ce(Qi)},Mandate:{value:ce(Nl)},Deliver:{value:ce(Hl)},Tell:po,Vouch:po,Compare:{group:S,chain:P(Tt)},Reopen:{chain:Tt,order:ce(xo),cosignature:P(vd),is_rescue:Be},
Amend:{value:ce(fn)},Certify:{group:S,tenure:I,user:C,certificate:Zt},Deposit:{value:ce(Ki)},Recall:{value:ce($i)},Unregister:{value:ce(Wi)},Appoint:{amendment:ce(fn),hint:Ye},Lag:{word:ce(Qi),cosignature:P(
vd)},RegisterWithToken:{registration:ce(Ji),token:xe}});var ra=1,na=16,Sd=R({witness:C,time:I,root:S}),Hy=R({witness:C,time:I,record:S,path:T(S,14),signature:$e}),Ed=R({witnesses:T(C,na),held:P(le(I,_))}),Ad=R({vouches:T(Hy,na),chain:P(Tt)});var Ls=globalThis.process?.getBuiltinModule?.("node:crypto");var vo=new ho;function re(r,e){return t=>(vo.clear(),vo.number(1,r),e.write(vo,t),Ls?.hash?.("sha256",vo.finish())??Xe(Ni(vo.finish())))}var ko=le(S,S),v={entry:re(1,Hi(R({group:S,stream:S}),Rl)),signedEntry:re(
2,le(S,$e)),salt:re(3,st),author:re(4,ko),commit:re(5,Pr),treeNode:re(6,ko),treeRoot:re(7,ko),mapPath:re(8,C),mapLeaf:r=>re(9,le(C,r)),mapBranch:re(10,ko),settings:re(11,Fi),state:re(12,Nn),circle:re(
13,S),admission:re(14,R({group:S,stream:S,user:C})),record:re(15,gt),charter:re(16,Ms),founding:re(17,le(ce(Ms),C)),order:re(18,Rs),succession:re(19,ji),release:re(20,ce(ji)),ownerChange:re(21,Ts),card:re(
22,qi),statement:Py,flatStatement:re(23,vr),ask:re(24,ta),submit:re(25,ea),parcelKey:re(31,R({use:xe,shared:S,receiver:C,salt:st})),lookup:re(26,Zi),registration:re(27,Ji),link:re(28,nt),witness:re(30,
ce(Ts)),nonce:re(32,st),pages:re(33,T(P(R({start:_,count:_,withheld:T(le(_,_)),skipped:T(le(_,_))})))),endorsement:re(35,Qi),mandate:re(36,Nl),delivery:re(37,Hl),head:re(80,ln),heads:re(81,R({group:S,
tenure:I,time:I,request:P(S),root:S,verdicts:T(Il)})),text:re(82,le(st,xe)),appointment:re(90,le(C,C)),certificate:re(91,R({user:C,number:I,key:C})),recoverySeed:re(92,st),signingSeed:re(93,le(st,I)),
sealingKey:re(94,S),deposit:re(95,Ki),recall:re(96,$i),unregistration:re(97,Wi),vouch:re(50,Sd),vouchLeaf:re(51,S),vouchNode:re(52,ko),lossOrder:re(60,xo),loss:re(61,Sl),amendment:re(62,fn),consent:re(
63,ce(fn)),entrustment:re(65,Rs),amendmentWitness:re(64,le(ce(fn),P($e)))};function Pl(r){let e=[r.map(v.head)];for(let t=e[0]??[];t.length>1;e.push(t))t=t.flatMap((n,s,o)=>s%2?[]:[v.treeNode([n,o[s+1]??
Ee])]);return e}function Py(r){let{heads:e,verdicts:t}=r,[n,s]=[e[0],t.at(-1)];if(e.length>1)return v.heads({...r,root:Pl(e).at(-1)?.[0]??Ee});if(!n||s?.kind!=="Among")return v.flatStatement(r);let o=(i,a,c)=>v.
treeNode(s.index>>>c&1?[a,i]:[i,a]);return v.heads({...r,root:s.siblings.reduce(o,v.head(n)),verdicts:t.slice(0,-1)})}function sa(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}var oa=r=>r?`"${r}" `:"";function Ul(r,e=""){if(typeof r!=
"boolean")throw new TypeError(oa(e)+"expected boolean, got type="+typeof r);return r}function ia(r,e=""){if(typeof r!="number")throw new TypeError(oa(e)+"expected number, got "+typeof r);if(!Number.isSafeInteger(
r)||r<0)throw new RangeError(oa(e)+"expected integer >= 0, got "+r);return r}function wt(r,e,t=""){if(sa(r)&&(e===void 0||r.length===e))return r;e!==void 0&&ia(e,"length");let n=sa(r),s=e!==void 0?` o\
f length ${e}`:"",o=n?`length=${r.length}`:`type=${typeof r}`,i=oa(t)+"expected Uint8Array"+s+", got "+o;throw n?new RangeError(i):new TypeError(i)}function So(r){return new Uint32Array(r.buffer,r.byteOffset,Math.floor(r.byteLength/4))}function Eo(...r){for(let e=0;e<r.length;e++)r[e].fill(0)}var kr=new Uint8Array(new Uint32Array([287454020]).buffer)[0]===68;function ut(r){return r<<24&4278190080|r<<8&16711680|r>>>8&65280|r>>>24&255}function Uy(r){for(let e=0;e<r.length;e++)r[e]=ut(r[e]);return r}var Ao=kr?r=>r:Uy;function hn(r,e){return!r.byteLength||!e.byteLength?!1:r.buffer===e.buffer&&r.byteOffset<e.byteOffset+e.byteLength&&e.byteOffset<r.byteOffset+r.byteLength}function aa(r,e){if(r=wt(r),e=wt(e),r.length!==e.length)return!1;let t=0;for(let n=0;n<r.length;n++)t|=r[n]^e[n];return t===0}function Oo(r,e,t=0){for(let n=t;n<r.length;n++)if(sa(r[n]))throw new TypeError(e?"AAD expected as a single argument":"AAD not supported")}function Dy(r){if(!r)return!0;let e=new Error("cannot encrypt\
() twice with same key + nonce");throw Object.defineProperty(e,"code",{value:"ERR_CIPHER_ENCRYPT_TWICE"}),e}var ca=(r,e)=>{function t(n,...s){if(wt(n,void 0,"key"),r.nonceLength!==void 0){let u=s[0];wt(
u,r.varSizeNonce?void 0:r.nonceLength,"nonce"),s[0]=jl(u)}let o=r.tagLength,i=r.nonceLength!==void 0?1:0;r.withAAD||Oo(s,!1,i),r.withAAD&&s[i]!==void 0&&wt(s[i],void 0,"AAD");let a=e(n,...s),c=(u,h)=>{
if(h!==void 0){if(u!==2)throw new TypeError("cipher output not supported");wt(h,void 0,"output")}},f=!1;return{encrypt(u,h){return f=Dy(f),wt(u,void 0,"data"),c(a.encrypt.length,h),a.encrypt(u,h)},decrypt(u,h){
if(wt(u,void 0,"data"),o&&u.length<o)throw new Error('"ciphertext" expected length >= tagLength='+o);return c(a.decrypt.length,h),a.decrypt(u,h)}}}return Object.assign(t,r),t};function Dl(r,e,t=!0){if(ia(
r,"expectedLength"),Ul(t,"onlyAligned"),e===void 0)return new Uint8Array(r);if(wt(e,r,"output"),t&&!Fl(e))throw new Error("invalid output, must be aligned");return e}function Fl(r){return r.byteOffset%4===0}function jl(r){wt(r);let e=new Uint8Array(r.length);return e.set(r),e}var fa=16,Fy=512,jy=(()=>{let r=new Int32Array(256);for(let e=0;e<256;e++){let t=0;for(let n=0;n<8;n++)e&1<<n&&(t^=3774873600>>>7-n);r[e]=t}return r})(),ue=new Int32Array(1024),he=new Int32Array(1024),
de=new Int32Array(1024),pe=new Int32Array(1024),me=new Int32Array(4),Ut=new Uint8Array(fa),dn=(r,e)=>r[e]<<24|r[e+1]<<16|r[e+2]<<8|r[e+3],pn=(r,e)=>r[e+3]<<24|r[e+2]<<16|r[e+1]<<8|r[e];function qy(r,e,t,n,s,o,i,a,c,f){let l=1<<o;for(let u=0;u<s;u++){let h=u*l;r[h]=0,e[h]=0,t[h]=0,n[h]=0;for(let d=l>>>1;d>=1;d>>>=1){let p=h+d;r[p]=i,e[p]=a,t[p]=c,n[p]=f;let g=-(f&1);f=f>>>1|c<<31,c=c>>>
1|a<<31,a=a>>>1|i<<31,i=i>>>1^3774873600&g}for(let d=2;d<l;d<<=1){let p=h+d,g=r[p],m=e[p],y=t[p],w=n[p];for(let k=1;k<d;k++){let b=h+k,E=p+k;r[E]=g^r[b],e[E]=m^e[b],t[E]=y^t[b],n[E]=w^n[b]}}}}function Mo(r,e,t,n,s,o,i,a,c){
let f=0,l=0,u=0,h=0;for(let d=3;d>=0;d--){let p=d===3?c:d===2?a:d===1?i:o;if(s){if(d<3){let k=h;h=u,u=l,l=f^k<<31^k<<30^k<<25,f=k^k>>>1^k>>>2^k>>>7}let g=p>>>24,m=(p>>>16&255)+256,y=(p>>>8&255)+512,w=(p&
255)+768;f^=r[g]^r[m]^r[y]^r[w],l^=e[g]^e[m]^e[y]^e[w],u^=t[g]^t[m]^t[y]^t[w],h^=n[g]^n[m]^n[y]^n[w]}else for(let g=0;g<4;g++){let m=jy[h&255];h=h>>>8|u<<24,u=u>>>8|l<<24,l=l>>>8|f<<24,f=f>>>8^m;let y=p>>>
4&15,w=(p&15)+16;f^=r[y]^r[w],l^=e[y]^e[w],u^=t[y]^t[w],h^=n[y]^n[w],p>>>=8}}me[0]=f,me[1]=l,me[2]=u,me[3]=h}function Od(r,e,t){let n=me[0],s=me[1],o=me[2],i=me[3];if(t)for(let a=0;a<e;a+=16){let c=i>>>
24^r[a+3],f=((i>>>16^r[a+2])&255)+256,l=((i>>>8^r[a+1])&255)+512,u=((i^r[a])&255)+768,h=ue[c]^ue[f]^ue[l]^ue[u],d=he[c]^he[f]^he[l]^he[u],p=de[c]^de[f]^de[l]^de[u],g=pe[c]^pe[f]^pe[l]^pe[u],m=g;g=p,p=
d,d=h^m<<31^m<<30^m<<25,h=m^m>>>1^m>>>2^m>>>7,c=o>>>24^r[a+7],f=((o>>>16^r[a+6])&255)+256,l=((o>>>8^r[a+5])&255)+512,u=((o^r[a+4])&255)+768,h^=ue[c]^ue[f]^ue[l]^ue[u],d^=he[c]^he[f]^he[l]^he[u],p^=de[c]^
de[f]^de[l]^de[u],g^=pe[c]^pe[f]^pe[l]^pe[u],m=g,g=p,p=d,d=h^m<<31^m<<30^m<<25,h=m^m>>>1^m>>>2^m>>>7,c=s>>>24^r[a+11],f=((s>>>16^r[a+10])&255)+256,l=((s>>>8^r[a+9])&255)+512,u=((s^r[a+8])&255)+768,h^=
ue[c]^ue[f]^ue[l]^ue[u],d^=he[c]^he[f]^he[l]^he[u],p^=de[c]^de[f]^de[l]^de[u],g^=pe[c]^pe[f]^pe[l]^pe[u],m=g,g=p,p=d,d=h^m<<31^m<<30^m<<25,h=m^m>>>1^m>>>2^m>>>7,c=n>>>24^r[a+15],f=((n>>>16^r[a+14])&255)+
256,l=((n>>>8^r[a+13])&255)+512,u=((n^r[a+12])&255)+768,n=h^ue[c]^ue[f]^ue[l]^ue[u],s=d^he[c]^he[f]^he[l]^he[u],o=p^de[c]^de[f]^de[l]^de[u],i=g^pe[c]^pe[f]^pe[l]^pe[u]}else for(let a=0;a<e;a+=16){let c=i>>>
24^r[a+12],f=((i>>>16^r[a+13])&255)+256,l=((i>>>8^r[a+14])&255)+512,u=((i^r[a+15])&255)+768,h=ue[c]^ue[f]^ue[l]^ue[u],d=he[c]^he[f]^he[l]^he[u],p=de[c]^de[f]^de[l]^de[u],g=pe[c]^pe[f]^pe[l]^pe[u],m=g;
g=p,p=d,d=h^m<<31^m<<30^m<<25,h=m^m>>>1^m>>>2^m>>>7,c=o>>>24^r[a+8],f=((o>>>16^r[a+9])&255)+256,l=((o>>>8^r[a+10])&255)+512,u=((o^r[a+11])&255)+768,h^=ue[c]^ue[f]^ue[l]^ue[u],d^=he[c]^he[f]^he[l]^he[u],
p^=de[c]^de[f]^de[l]^de[u],g^=pe[c]^pe[f]^pe[l]^pe[u],m=g,g=p,p=d,d=h^m<<31^m<<30^m<<25,h=m^m>>>1^m>>>2^m>>>7,c=s>>>24^r[a+4],f=((s>>>16^r[a+5])&255)+256,l=((s>>>8^r[a+6])&255)+512,u=((s^r[a+7])&255)+
768,h^=ue[c]^ue[f]^ue[l]^ue[u],d^=he[c]^he[f]^he[l]^he[u],p^=de[c]^de[f]^de[l]^de[u],g^=pe[c]^pe[f]^pe[l]^pe[u],m=g,g=p,p=d,d=h^m<<31^m<<30^m<<25,h=m^m>>>1^m>>>2^m>>>7,c=n>>>24^r[a],f=((n>>>16^r[a+1])&
255)+256,l=((n>>>8^r[a+2])&255)+512,u=((n^r[a+3])&255)+768,n=h^ue[c]^ue[f]^ue[l]^ue[u],s=d^he[c]^he[f]^he[l]^he[u],o=p^de[c]^de[f]^de[l]^de[u],i=g^pe[c]^pe[f]^pe[l]^pe[u]}me[0]=n,me[1]=s,me[2]=o,me[3]=
i}function Md(r,e,t,n,s){me[0]=0,me[1]=0,me[2]=0,me[3]=0;let o=s>Fy;return qy(ue,he,de,pe,o?4:2,o?8:4,r,e,t,n),o?1024:32}function ql(r,e,t){let n=e.length,s=n-n%fa;if(s>0)if(r===1024)Od(e,s,t);else for(let o=0;o<s;o+=fa)t?Mo(ue,he,de,pe,!1,me[0]^pn(e,o+12),me[1]^pn(e,o+8),me[2]^pn(e,o+4),me[3]^pn(e,o)):Mo(ue,he,de,pe,!1,
me[0]^dn(e,o),me[1]^dn(e,o+4),me[2]^dn(e,o+8),me[3]^dn(e,o+12));if(s<n){Ut.fill(0),Ut.set(e.subarray(s));try{r===1024?Od(Ut,fa,t):t?Mo(ue,he,de,pe,!1,me[0]^pn(Ut,12),me[1]^pn(Ut,8),me[2]^pn(Ut,4),me[3]^
pn(Ut,0)):Mo(ue,he,de,pe,!1,me[0]^dn(Ut,0),me[1]^dn(Ut,4),me[2]^dn(Ut,8),me[3]^dn(Ut,12))}finally{Ut.fill(0)}}}function Kl(r,e,t,n,s){Mo(ue,he,de,pe,r===1024,me[0]^e,me[1]^t,me[2]^n,me[3]^s)}function Rd(){
return me}function Td(r){me.fill(0),Ut.fill(0),ue.fill(0,0,r),he.fill(0,0,r),de.fill(0,0,r),pe.fill(0,0,r)}var $l=16;var Wy=283;function Hd(r){if(![16,24,32].includes(r.length))throw new Error('"aes key" expected Uint8Array of length 16/24/32, got length='+r.length)}function Wl(r){return r<<1^Wy&-(r>>7)}function Ld(r,e){
let t=0;for(;e>0;e>>=1)t^=r&-(e&1),r=Wl(r);return t}var we=(()=>{let r=new Uint8Array(256);for(let t=0,n=1;t<256;t++,n^=Wl(n))r[t]=n;let e=new Uint8Array(256);e[0]=99;for(let t=0;t<255;t++){let n=r[255-t];n|=n<<8,e[r[t]]=(n^n>>4^n>>5^n>>6^n>>7^99)&255}
return Eo(r),e})();var zy=r=>r<<24|r>>>8,Vy=r=>r<<8|r>>>24,ua=r=>{let e=new Int32Array(256);for(let t=0;t<256;t++){let n=we[t],s=Ld(n,3)<<24|n<<16|n<<8|Ld(n,2);for(let o=0;o<r;o++)s=Vy(s);e[t]=s}return e},W=ua(0),V=ua(1),
G=ua(2),z=ua(3);var Gy=(()=>{let r=new Uint8Array(16);for(let e=0,t=1;e<16;e++,t=Wl(t))r[e]=t;return r})(),H=new Int32Array(60),ae=new Int32Array(4),Ro=new Int32Array(1024),Is=new Uint8Array($l),_s=new Uint8Array($l),
Dr=(r,e)=>r[e]|r[e+1]<<8|r[e+2]<<16|r[e+3]<<24,kt=(r,e,t)=>{r[e]=t,r[e+1]=t>>>8,r[e+2]=t>>>16,r[e+3]=t>>>24},Id=r=>we[r&255]|we[r>>>8&255]<<8|we[r>>>16&255]<<16|we[r>>>24]<<24;function _d(r,e){wt(r,void 0,
"aes key"),Hd(r);let t=r.length,n=t>>>2,s=t+28;for(let o=0,i=0;o<n;o++,i+=4)e[o]=Dr(r,i);for(let o=n;o<s;o++){let i=e[o-1];o%n===0?i=Id(zy(i))^Gy[o/n-1]:n>6&&(o&7)===4&&(i=Id(i)),e[o]=e[o-n]^i}return s}function Cs(r,e,t,n,s){let o=s-4;r^=H[0],e^=H[1],t^=H[2],n^=H[3];let i=0,a=0,c=0,f=0;for(let l=4;l<o-4;l+=8)i=W[r&255]^V[e>>>8&255]^G[t>>>16&255]^z[n>>>24]^H[l],a=W[e&255]^V[t>>>8&255]^G[n>>>16&255]^z[r>>>
24]^H[l+1],c=W[t&255]^V[n>>>8&255]^G[r>>>16&255]^z[e>>>24]^H[l+2],f=W[n&255]^V[r>>>8&255]^G[e>>>16&255]^z[t>>>24]^H[l+3],r=W[i&255]^V[a>>>8&255]^G[c>>>16&255]^z[f>>>24]^H[l+4],e=W[a&255]^V[c>>>8&255]^
G[f>>>16&255]^z[i>>>24]^H[l+5],t=W[c&255]^V[f>>>8&255]^G[i>>>16&255]^z[a>>>24]^H[l+6],n=W[f&255]^V[i>>>8&255]^G[a>>>16&255]^z[c>>>24]^H[l+7];i=W[r&255]^V[e>>>8&255]^G[t>>>16&255]^z[n>>>24]^H[o-4],a=W[e&
255]^V[t>>>8&255]^G[n>>>16&255]^z[r>>>24]^H[o-3],c=W[t&255]^V[n>>>8&255]^G[r>>>16&255]^z[e>>>24]^H[o-2],f=W[n&255]^V[r>>>8&255]^G[e>>>16&255]^z[t>>>24]^H[o-1],ae[0]=(we[i&255]|we[a>>>8&255]<<8|we[c>>>
16&255]<<16|we[f>>>24]<<24)^H[o],ae[1]=(we[a&255]|we[c>>>8&255]<<8|we[f>>>16&255]<<16|we[i>>>24]<<24)^H[o+1],ae[2]=(we[c&255]|we[f>>>8&255]<<8|we[i>>>16&255]<<16|we[a>>>24]<<24)^H[o+2],ae[3]=(we[f&255]|
we[i>>>8&255]<<8|we[a>>>16&255]<<16|we[c>>>24]<<24)^H[o+3]}function Xy(r,e,t,n,s,o,i,a,c,f,l,u,h){let d=H[h],p=H[h+1],g=H[h+2],m=H[h+3],y=H[h+4],w=H[h+5],k=H[h+6],b=H[h+7],E=H[h+8],M=H[h+9],U=H[h+10],L=H[h+11],J=H[h+12],j=H[h+13],F=H[h+14],Q=H[h+15],q=H[h+16],
K=H[h+17],$=H[h+18],A=H[h+19],N=H[h+20],D=H[h+21],X=H[h+22],oe=H[h+23],ie=H[h+24],te=H[h+25],be=H[h+26],Pe=H[h+27],Ie=H[h+28],Fe=H[h+29],Ge=H[h+30],ft=H[h+31],rt=H[12],Ht=H[13],Br=H[14],on=H[15],Cn=H[16],
ws=H[17],ys=H[18],xs=H[19],bs=H[20],vs=H[21],ks=H[22],el=H[23],tl=H[24],Oi=H[25],Mi=H[26],Ri=H[27];for(;l<u;l+=4,o++){let Bn=r^(a?W[o^i]:z[o^i]),ke=e^W[Bn&255],Se=t^z[Bn>>>24],_e=n^G[Bn>>>16&255],Ce=s^
V[Bn>>>8&255],Ae=0,Oe=0,Me=0,Re=0;h>12&&(Ae=W[ke&255]^V[Se>>>8&255]^G[_e>>>16&255]^z[Ce>>>24]^rt,Oe=W[Se&255]^V[_e>>>8&255]^G[Ce>>>16&255]^z[ke>>>24]^Ht,Me=W[_e&255]^V[Ce>>>8&255]^G[ke>>>16&255]^z[Se>>>
24]^Br,Re=W[Ce&255]^V[ke>>>8&255]^G[Se>>>16&255]^z[_e>>>24]^on,ke=W[Ae&255]^V[Oe>>>8&255]^G[Me>>>16&255]^z[Re>>>24]^Cn,Se=W[Oe&255]^V[Me>>>8&255]^G[Re>>>16&255]^z[Ae>>>24]^ws,_e=W[Me&255]^V[Re>>>8&255]^
G[Ae>>>16&255]^z[Oe>>>24]^ys,Ce=W[Re&255]^V[Ae>>>8&255]^G[Oe>>>16&255]^z[Me>>>24]^xs,h>20&&(Ae=W[ke&255]^V[Se>>>8&255]^G[_e>>>16&255]^z[Ce>>>24]^bs,Oe=W[Se&255]^V[_e>>>8&255]^G[Ce>>>16&255]^z[ke>>>24]^
vs,Me=W[_e&255]^V[Ce>>>8&255]^G[ke>>>16&255]^z[Se>>>24]^ks,Re=W[Ce&255]^V[ke>>>8&255]^G[Se>>>16&255]^z[_e>>>24]^el,ke=W[Ae&255]^V[Oe>>>8&255]^G[Me>>>16&255]^z[Re>>>24]^tl,Se=W[Oe&255]^V[Me>>>8&255]^G[Re>>>
16&255]^z[Ae>>>24]^Oi,_e=W[Me&255]^V[Re>>>8&255]^G[Ae>>>16&255]^z[Oe>>>24]^Mi,Ce=W[Re&255]^V[Ae>>>8&255]^G[Oe>>>16&255]^z[Me>>>24]^Ri)),Ae=W[ke&255]^V[Se>>>8&255]^G[_e>>>16&255]^z[Ce>>>24]^d,Oe=W[Se&255]^
V[_e>>>8&255]^G[Ce>>>16&255]^z[ke>>>24]^p,Me=W[_e&255]^V[Ce>>>8&255]^G[ke>>>16&255]^z[Se>>>24]^g,Re=W[Ce&255]^V[ke>>>8&255]^G[Se>>>16&255]^z[_e>>>24]^m,ke=W[Ae&255]^V[Oe>>>8&255]^G[Me>>>16&255]^z[Re>>>
24]^y,Se=W[Oe&255]^V[Me>>>8&255]^G[Re>>>16&255]^z[Ae>>>24]^w,_e=W[Me&255]^V[Re>>>8&255]^G[Ae>>>16&255]^z[Oe>>>24]^k,Ce=W[Re&255]^V[Ae>>>8&255]^G[Oe>>>16&255]^z[Me>>>24]^b,Ae=W[ke&255]^V[Se>>>8&255]^G[_e>>>
16&255]^z[Ce>>>24]^E,Oe=W[Se&255]^V[_e>>>8&255]^G[Ce>>>16&255]^z[ke>>>24]^M,Me=W[_e&255]^V[Ce>>>8&255]^G[ke>>>16&255]^z[Se>>>24]^U,Re=W[Ce&255]^V[ke>>>8&255]^G[Se>>>16&255]^z[_e>>>24]^L,ke=W[Ae&255]^V[Oe>>>
8&255]^G[Me>>>16&255]^z[Re>>>24]^J,Se=W[Oe&255]^V[Me>>>8&255]^G[Re>>>16&255]^z[Ae>>>24]^j,_e=W[Me&255]^V[Re>>>8&255]^G[Ae>>>16&255]^z[Oe>>>24]^F,Ce=W[Re&255]^V[Ae>>>8&255]^G[Oe>>>16&255]^z[Me>>>24]^Q,
Ae=W[ke&255]^V[Se>>>8&255]^G[_e>>>16&255]^z[Ce>>>24]^q,Oe=W[Se&255]^V[_e>>>8&255]^G[Ce>>>16&255]^z[ke>>>24]^K,Me=W[_e&255]^V[Ce>>>8&255]^G[ke>>>16&255]^z[Se>>>24]^$,Re=W[Ce&255]^V[ke>>>8&255]^G[Se>>>16&
255]^z[_e>>>24]^A,ke=W[Ae&255]^V[Oe>>>8&255]^G[Me>>>16&255]^z[Re>>>24]^N,Se=W[Oe&255]^V[Me>>>8&255]^G[Re>>>16&255]^z[Ae>>>24]^D,_e=W[Me&255]^V[Re>>>8&255]^G[Ae>>>16&255]^z[Oe>>>24]^X,Ce=W[Re&255]^V[Ae>>>
8&255]^G[Oe>>>16&255]^z[Me>>>24]^oe,Ae=W[ke&255]^V[Se>>>8&255]^G[_e>>>16&255]^z[Ce>>>24]^ie,Oe=W[Se&255]^V[_e>>>8&255]^G[Ce>>>16&255]^z[ke>>>24]^te,Me=W[_e&255]^V[Ce>>>8&255]^G[ke>>>16&255]^z[Se>>>24]^
be,Re=W[Ce&255]^V[ke>>>8&255]^G[Se>>>16&255]^z[_e>>>24]^Pe,f[l]=c[l]^(we[Ae&255]|we[Oe>>>8&255]<<8|we[Me>>>16&255]<<16|we[Re>>>24]<<24)^Ie,f[l+1]=c[l+1]^(we[Oe&255]|we[Me>>>8&255]<<8|we[Re>>>16&255]<<
16|we[Ae>>>24]<<24)^Fe,f[l+2]=c[l+2]^(we[Me&255]|we[Re>>>8&255]<<8|we[Ae>>>16&255]<<16|we[Oe>>>24]<<24)^Ge,f[l+3]=c[l+3]^(we[Re&255]|we[Ae>>>8&255]<<8|we[Oe>>>16&255]<<16|we[Me>>>24]<<24)^ft}}function Cd(r,e,t,n,s,o,i,a,c,f){
let l=(e?n:ut(i))>>>0;if(f<=8){for(let K=0;K<f;K+=4)if(e?n=l:i=ut(l),Cs(n,s,o,i,r),c[K]=a[K]^ae[0],c[K+1]=a[K+1]^ae[1],c[K+2]=a[K+2]^ae[2],c[K+3]=a[K+3]^ae[3],l=l+1>>>0,!t&&!e&&l===0){let $=ut(o)+1>>>
0;if(o=ut($),$===0){let A=ut(s)+1>>>0;s=ut(A),A===0&&(n=ut(ut(n)+1>>>0))}}e?n=l:i=ut(l),ae[0]=n,ae[1]=s,ae[2]=o,ae[3]=i;return}let u=H[0],h=H[1],d=H[2],p=H[3],g=H[4],m=H[5],y=H[6],w=H[7],k=H[8],b=H[9],
E=H[10],M=H[11],U=r-32,L=e?u&255:p>>>24,J,j,F,Q;if(e){let K=s^h,$=o^d,A=i^p;J=V[K>>>8&255]^G[$>>>16&255]^z[A>>>24]^g,j=W[K&255]^V[$>>>8&255]^G[A>>>16&255]^m,F=W[$&255]^V[A>>>8&255]^z[K>>>24]^y,Q=W[A&255]^
G[K>>>16&255]^z[$>>>24]^w}else{let K=n^u,$=s^h,A=o^d;J=W[K&255]^V[$>>>8&255]^G[A>>>16&255]^g,j=W[$&255]^V[A>>>8&255]^z[K>>>24]^m,F=W[A&255]^G[K>>>16&255]^z[$>>>24]^y,Q=V[K>>>8&255]^G[$>>>16&255]^z[A>>>
24]^w}let q=0;for(;q<f;){let K=l&255,$=256-K<<2,A=q+$<f?q+$:f,N,D,X;if(e){let Fe=l^u;N=j^z[Fe>>>24],D=F^G[Fe>>>16&255],X=Q^V[Fe>>>8&255]}else{let Fe=ut(l)^p;N=j^G[Fe>>>16&255],D=F^V[Fe>>>8&255],X=Q^W[Fe&
255]}let oe=V[N>>>8&255]^G[D>>>16&255]^z[X>>>24]^k,ie=W[N&255]^V[D>>>8&255]^G[X>>>16&255]^b,te=W[D&255]^V[X>>>8&255]^z[N>>>24]^E,be=W[X&255]^G[N>>>16&255]^z[D>>>24]^M;Xy(J,oe,ie,te,be,K,L,e,a,c,q,A,U);
let Pe=A-q>>>2,Ie=l+Pe>>>0;if(!t&&!e&&Ie<l){let Fe=ut(o)+1>>>0;if(o=ut(Fe),Fe===0){let Ht=ut(s)+1>>>0;s=ut(Ht),Ht===0&&(n=ut(ut(n)+1>>>0))}let Ge=n^u,ft=s^h,rt=o^d;J=W[Ge&255]^V[ft>>>8&255]^G[rt>>>16&
255]^g,j=W[ft&255]^V[rt>>>8&255]^z[Ge>>>24]^m,F=W[rt&255]^G[Ge>>>16&255]^z[ft>>>24]^y,Q=V[Ge>>>8&255]^G[ft>>>16&255]^z[rt>>>24]^w}l=Ie,q=A}e?n=l:i=ut(l),ae[0]=n,ae[1]=s,ae[2]=o,ae[3]=i}var Bd=1073741824;
function Nd(r,e,t,n,s,o,i,a,c){let f=a.length,l=f-f%$l;if(l>0)if(kr&&((a.byteOffset|c.byteOffset)&3)===0){let u=0;for(;u<l;){let h=l-u>Bd?Bd:l-u,d=h>>>2,p=new Int32Array(a.buffer,a.byteOffset+u,d),g=new Int32Array(
c.buffer,c.byteOffset+u,d);Cd(r,e,t,n,s,o,i,p,g,d),n=ae[0],s=ae[1],o=ae[2],i=ae[3],u+=h}}else try{let u=0;for(;u<l;){let h=l-u>4096?4096:l-u,d=h>>>2;for(let p=0,g=u;p<d;p++,g+=4)Ro[p]=Dr(a,g);Cd(r,e,t,
n,s,o,i,Ro,Ro,d),n=ae[0],s=ae[1],o=ae[2],i=ae[3];for(let p=0,g=u;p<d;p++,g+=4)kt(c,g,Ro[p]);u+=h}}finally{Ro.fill(0)}if(l<f){Cs(n,s,o,i,r);try{kt(Is,0,ae[0]),kt(Is,4,ae[1]),kt(Is,8,ae[2]),kt(Is,12,ae[3]);
for(let u=l,h=0;u<f;u++,h++)c[u]=a[u]^Is[h]}finally{Is.fill(0)}}ae[0]=n,ae[1]=s,ae[2]=o,ae[3]=i}function Yy(r,e,t,n){let s=e*8,o=t*8,i=Math.floor(s/4294967296)|0,a=s|0,c=Math.floor(o/4294967296)|0,f=o|0;n?Kl(r,c,f,i,a):Kl(r,i,a,c,f)}var la=(r,e,t)=>n=>{if(!Number.isSafeInteger(n)||e>n||n>t){let s="["+e+".."+t+"]";throw new Error(""+r+": expected value in range "+s+", got "+n)}},Pd=ca({blockSize:16,nonceLength:12,tagLength:16,withAAD:!0,
varSizeNonce:!0},function(e,t,n,...s){Oo(s,!0);let o=16,i=la("AAD",0,2**36),a=la("plaintext",0,2**36),c=la("nonce",12,12),f=la("ciphertext",16,2**36+16);wt(e,void 0,"aes key"),Hd(e),c(t.length),n!==void 0&&
i(n.length);let l=Dr(t,0),u=Dr(t,4),h=Dr(t,8);function d(){let g=_d(e,H),m=new Uint8Array(e.length);try{Cs(0,l,u,h,g);let y=ae[0],w=ae[1];Cs(1,l,u,h,g);let k=ae[0],b=ae[1],E=-(y&1),M=y>>>1|w<<31,U=w>>>
1|k<<31,L=k>>>1|b<<31,J=b>>>1^3774873600&E;for(let j=0,F=2;j<m.length;j+=8,F++)Cs(F,l,u,h,g),kt(m,j,ae[0]),kt(m,j+4,ae[1]);return _d(m,H),{tw:g,h0:J,h1:L,h2:U,h3:M}}finally{m.fill(0)}}function p(g,m,y,w,k,b){
let E=n?n.length:0,M=Md(m,y,w,k,b.length+E);try{n&&E&&ql(M,n,!0),b.length&&ql(M,b,!0),Yy(M,E,b.length,!0);let U=Rd();Cs(U[3]^l,U[2]^u,U[1]^h,U[0]&2147483647,g)}finally{Td(M)}}return{encrypt(g){a(g.length);
let m=g.length;try{let{tw:y,h0:w,h1:k,h2:b,h3:E}=d(),M=new Uint8Array(m+o);p(y,w,k,b,E,g);let U=ae[0],L=ae[1],J=ae[2],j=ae[3];return kt(M,m,U),kt(M,m+4,L),kt(M,m+8,J),kt(M,m+12,j),Nd(y,!0,!0,U,L,J,j|2147483648,
g,M.subarray(0,m)),M}finally{H.fill(0),ae.fill(0)}},decrypt(g){f(g.length);let m=g.subarray(0,-o),y=g.subarray(-o);try{let{tw:w,h0:k,h1:b,h2:E,h3:M}=d(),U=new Uint8Array(m.length);if(Nd(w,!0,!0,Dr(y,0),
Dr(y,4),Dr(y,8),Dr(y,12)|2147483648,m,U),p(w,k,b,E,M,U),kt(_s,0,ae[0]),kt(_s,4,ae[1]),kt(_s,8,ae[2]),kt(_s,12,ae[3]),!aa(y,_s))throw Eo(U),new Error("invalid polyval tag");return U}finally{H.fill(0),ae.
fill(0),_s.fill(0)}}}});function da(r,e,t=()=>{}){if(!Array.isArray(r))throw new TypeError(`"${e}" expected array, got type=${typeof r}`);for(let n=0;n<r.length;n++)t(r[n],`${e}[${n}]`);return r}var ot=(r,e,t)=>Xt(r,e,t),Bs=Nr;function mn(r,e="object"){if(r===null||typeof r!="object"||Array.isArray(r)||ArrayBuffer.isView(r)||Object.prototype.toString.call(r)!=="[object Object]")throw new TypeError(e==="object"?"expected val\
id options object":`"${e}" expected object, got type=${typeof r}`);return r}var Ud=(r,e)=>Object.prototype.hasOwnProperty.call(r,e);function Ue(r,e){let t=r;if(Ud(t,e))return r[e];if(e in t){for(let n=Object.
getPrototypeOf(t);n!==null;n=Object.getPrototypeOf(n))if(Ud(n,e)){if(n===Object.prototype)return;throw new TypeError(`param "${String(e)}" is invalid: expected own property`)}}}function Un(r,e){if(typeof r!=
"function")throw new TypeError(`"${e}" is invalid: expected function, got ${typeof r}`);return r}var Fd=Xe,zl=(...r)=>Pt(...r),jd=r=>Ke(r),To=Ti,Lo=r=>Ss(r),ha=BigInt(0),Dd=BigInt(1),Zy=r=>r?`"${r}" `:
"";function Jt(r,e=""){if(typeof r!="boolean")throw new TypeError(Zy(e)+"expected boolean, got type="+typeof r);return r}function Jy(r){if(typeof r=="bigint"){if(!gn(r))throw new RangeError("positive \
bigint expected, got "+r)}else Bs(r);return r}function Io(r,e=""){if(typeof r!="number"){let t=e&&`"${e}" `;throw new TypeError(t+"expected number, got type="+typeof r)}if(!Number.isSafeInteger(r)){let t=e&&
`"${e}" `;throw new RangeError(t+"expected safe integer, got "+r)}}function qd(r){if(typeof r!="string")throw new TypeError("hex string expected, got "+typeof r);return r===""?ha:BigInt("0x"+r)}function pa(r){return qd(Xe(r))}function Fr(r){return qd(Xe(ar(Xt(r)).reverse()))}
function Vl(r,e){if(Nr(e),e===0)throw new Error("zero output length is invalid");r=Jy(r);let t=e*2,n=r.toString(16);if(n.length>t)throw new RangeError("number is too large");return Ke(n.padStart(t,"0"))}
function ma(r,e){return Vl(r,e).reverse()}function ar(r){return Uint8Array.from(ot(r))}function gn(r){return typeof r=="bigint"&&ha<=r}function Gl(r,e,t){return gn(r)&&gn(e)&&gn(t)&&e<=r&&r<t}function Dn(r,e,t,n){if(!Gl(e,t,n))throw new RangeError("expected valid "+r+": "+t+" <= n < "+n+
", got "+e)}function Xl(r){if(r<ha)throw new Error("expected non-negative bigint, got "+r);return r===ha?0:r.toString(2).length}var Kd=r=>(Bs(r,"n"),(Dd<<BigInt(r))-Dd);function Qt(r,e={},t={},n="object"){mn(r,n),mn(e,"fields"),mn(t,"optFields");function s(i,a,c){let f=n==="object"?`param "${String(i)}"`:`"${n}.${String(i)}"`,l;if(!c&&a==="function")l=r[i];else try{l=
Ue(r,i)}catch{throw new TypeError(`${f} is invalid: expected own property`)}if(c&&l===void 0)return;let u=typeof l;if(u!==a||l===null)throw new TypeError(`${f} is invalid: expected ${a}, got ${u}`)}let o=(i,a)=>Object.
entries(i).forEach(([c,f])=>s(c,f,a));o(e,!1),o(t,!0)}var ht=BigInt(0),We=BigInt(1),Fn=BigInt(2),zd=BigInt(3),Yl=BigInt(4),Vd=BigInt(5),Qy=BigInt(7),Gd=BigInt(8),ex=BigInt(9),tx=BigInt(15),Xd=BigInt(16),rx=BigInt("0x10000000000000000");function je(r,e){if(e<=
ht)throw new Error("mod: expected positive modulus, got "+e);let t=r%e;return t>=ht?t:e+t}function nx(r,e,t){if(t<=We)throw new Error("pow: expected modulus > 1, got "+t);if(typeof e!="bigint")throw new TypeError(
"invalid exponent: expected bigint, got "+typeof e);if(e<ht)throw new Error("invalid exponent, negatives unsupported");if(e===ht)return We;if(e===We)return r;let n=r%t;if(n<ht&&(n+=t),e<rx){let a=We;for(;e>
ht;)e&We&&(a=a*n%t),n=n*n%t,e>>=We;return a}let s=[];for(;e>ht;)s.push(Number(e&tx)),e>>=Yl;let o=new Array(16);o[0]=We,o[1]=n;for(let a=2;a<16;a++)o[a]=o[a-1]*n%t;let i=o[s[s.length-1]];for(let a=s.length-
2;a>=0;a--){i=i*i%t,i=i*i%t,i=i*i%t,i=i*i%t;let c=s[a];c!==0&&(i=i*o[c]%t)}return i}function er(r,e,t){if(t<=We)throw new Error("pow2: expected modulus > 1, got "+t);if(e<ht)throw new Error("pow2: exp\
ected non-negative exponent, got "+e);let n=r;for(;e-- >ht;)n*=n,n%=t;return n}function $d(r,e){if(r===ht)throw new Error("invert: expected non-zero number");if(e<=We)throw new Error("invert: expected\
 modulus > 1, got "+e);let t=je(r,e),n=e,s=ht,o=We;for(;t!==ht;){let a=n/t,c=n-t*a,f=s-o*a;n=t,t=c,s=o,o=f}if(n!==We)throw new Error("invert: does not exist");return je(s,e)}function Zl(r,e,t){let n=r;if(!n.eql(n.sqr(e),t))throw new Error("Cannot find square root")}function Jl(r,e){if((r&We)===ht)throw new Error(e+": expected odd modulus, got "+r)}function Yd(r,e){let t=r,
n=(t.ORDER+We)/Yl,s=t.pow(e,n);return Zl(t,s,e),s}function sx(r,e){let t=r,n=(t.ORDER-Vd)/Gd,s=t.mul(e,Fn),o=t.pow(s,n),i=t.mul(e,o),a=t.mul(t.mul(i,Fn),o),c=t.mul(i,t.sub(a,t.ONE));return Zl(t,c,e),c}
function ox(r){let e=ya(r),t=Zd(r),n=t(e,e.neg(e.ONE)),s=t(e,n),o=t(e,e.neg(n)),i=(r+Qy)/Xd;return((a,c)=>{let f=a,l=f.pow(c,i),u=f.mul(l,n),h=f.mul(l,s),d=f.mul(l,o),p=f.eql(f.sqr(u),c),g=f.eql(f.sqr(
h),c);l=f.cmov(l,u,p),u=f.cmov(d,h,g);let m=f.eql(f.sqr(u),c),y=f.cmov(l,u,m);return Zl(f,y,c),y})}function Zd(r){if(r<zd)throw new Error("sqrt is not defined for small field");Jl(r,"tonelliShanks");let e=r-
We,t=0;for(;e%Fn===ht;)e/=Fn,t++;let n=Fn,s=ya(r);for(;_o(s,n)===1;)if(n++>1e3)throw new Error("Cannot find square root: probably non-prime P");if(t===1)return Yd;let o=s.pow(n,e),i=(e+We)/Fn;return function(c,f){
let l=c;if(l.is0(f))return f;if(_o(l,f)!==1)throw new Error("Cannot find square root");let u=t,h=l.mul(l.ONE,o),d=l.pow(f,e),p=l.pow(f,i);for(;!l.eql(d,l.ONE);){if(l.is0(d))throw new Error("Cannot fin\
d square root: probably non-prime P");let g=1,m=l.sqr(d);for(;!l.eql(m,l.ONE);)if(g++,m=l.sqr(m),g===u)throw new Error("Cannot find square root");let y=We<<BigInt(u-g-1),w=l.pow(h,y);u=g,h=l.sqr(w),d=
l.mul(d,h),p=l.mul(p,w)}return p}}function ix(r){return Jl(r,"Fp.sqrt"),r%Yl===zd?Yd:r%Gd===Vd?sx:r%Xd===ex?ox(r):Zd(r)}var Jd=(r,e)=>(je(r,e)&We)===We,ax=["create","isValid","is0","neg","inv","sqrt",
"sqr","eql","add","sub","mul","pow","div","addN","subN","mulN","sqrN"];function Ns(r){if(mn(r,"field"),typeof r.ORDER!="bigint")throw new TypeError('param "ORDER" is invalid: expected bigint, got '+typeof r.
ORDER);Io(r.BYTES,"BYTES"),Io(r.BITS,"BITS");for(let e of ax)Un(r[e],"field."+e);if(r.BYTES<1||r.BITS<1)throw new Error("invalid field: expected BYTES/BITS > 0");if(r.ORDER<=We)throw new Error("invali\
d field: expected ORDER > 1, got "+r.ORDER);return r}function wa(r,e,t=!1){Ns(r),da(e,"nums"),Jt(t,"passZero");let n=r,s=new Array(e.length).fill(t?n.ZERO:void 0),o=e.reduce((a,c,f)=>n.is0(c)?a:(s[f]=a,n.mul(a,c)),n.ONE),i=n.inv(o);return e.reduceRight(
(a,c,f)=>n.is0(c)?a:(s[f]=n.mul(a,s[f]),n.mul(a,c)),i),s}function _o(r,e){Ns(r);let t=r;Jl(t.ORDER,"FpLegendre");let n=(t.ORDER-We)/Fn,s=t.pow(e,n),o=t.eql(s,t.ONE),i=t.eql(s,t.ZERO),a=t.eql(s,t.neg(t.ONE));if(!o&&!i&&!a)throw new Error("invalid Legendre sy\
mbol result");return o?1:i?0:-1}function cx(r,e){if(e!==void 0&&Bs(e),r<=ht)throw new Error("invalid n length: expected positive n, got "+r);if(e!==void 0&&e<1)throw new Error("invalid n length: expected positive bit length, got "+e);
let t=Xl(r);if(e!==void 0&&e<t)throw new Error(`invalid n length: expected nBitLength (${e}) >= bitLen(n) (${t})`);let n=e!==void 0?e:t,s=Math.ceil(n/8);return{nBitLength:n,nByteLength:s}}var Wd=new WeakMap,
ga=class{ORDER;BITS;BYTES;isLE;ZERO=ht;ONE=We;_lengths;_mod;constructor(e,t={}){if(e<=We)throw new Error("invalid field: expected ORDER > 1, got "+e);let n;this.isLE=!1,Qt(t,{},{BITS:"number",sqrt:"fu\
nction",isLE:"boolean",allowedLengths:"object",modFromBytes:"boolean"});let s=Ue(t,"BITS"),o=Ue(t,"sqrt"),i=Ue(t,"isLE"),a=Ue(t,"allowedLengths"),c=Ue(t,"modFromBytes");typeof s=="number"&&(n=s),typeof o==
"function"&&Object.defineProperty(this,"sqrt",{value:o,enumerable:!0}),typeof i=="boolean"&&(this.isLE=i),a&&(this._lengths=Object.freeze(a.slice())),typeof c=="boolean"&&(this._mod=c);let{nBitLength:f,
nByteLength:l}=cx(e,n);if(l>2048)throw new Error("invalid field: expected ORDER of <= 2048 bytes");this.ORDER=e,this.BITS=f,this.BYTES=l,Object.freeze(this)}create(e){return je(e,this.ORDER)}isValid(e){
if(typeof e!="bigint")throw new TypeError("invalid field element: expected bigint, got "+typeof e);return ht<=e&&e<this.ORDER}is0(e){return e===ht}isValidNot0(e){return!this.is0(e)&&this.isValid(e)}isOdd(e){
return(e&We)===We}neg(e){return je(-e,this.ORDER)}eql(e,t){return e===t}sqr(e){return je(e*e,this.ORDER)}add(e,t){return je(e+t,this.ORDER)}sub(e,t){return je(e-t,this.ORDER)}mul(e,t){return je(e*t,this.
ORDER)}pow(e,t){return nx(e,t,this.ORDER)}div(e,t){return je(e*$d(t,this.ORDER),this.ORDER)}sqrN(e){return e*e}addN(e,t){return e+t}subN(e,t){return e-t}mulN(e,t){return e*t}inv(e){return $d(e,this.ORDER)}sqrt(e){
let t=Wd.get(this);return t||Wd.set(this,t=ix(this.ORDER)),t(this,e)}toBytes(e){return this.isLE?ma(e,this.BYTES):Vl(e,this.BYTES)}fromBytes(e,t=!1){ot(e),Jt(t,"skipValidation");let{_lengths:n,BYTES:s,
isLE:o,ORDER:i,_mod:a}=this;if(n){if(e.length<1||!n.includes(e.length)||e.length>s)throw new Error("Field.fromBytes: expected "+n+" bytes, got "+e.length);let f=new Uint8Array(s);f.set(e,o?0:f.length-
e.length),e=f}if(e.length!==s)throw new Error("Field.fromBytes: expected "+s+" bytes, got "+e.length);let c=o?Fr(e):pa(e);if(a&&(c=je(c,i)),!t&&!this.isValid(c))throw new Error("invalid field element:\
 outside of range 0..ORDER");return c}invertBatch(e){return wa(this,e,!0)}cmov(e,t,n){return Jt(n,"condition"),n?t:e}};function ya(r,e={}){return Object.freeze(ga.prototype),new ga(r,e)}var tu=BigInt(0),Co=BigInt(1),fx=BigInt(4),Ql=16,Qd=128,lx=5,ep=2**31;function Bo(r){let e=r;if(typeof e!="function")throw new TypeError('"Point" expected constructor, got type='+typeof r);Un(e.fromAffine,
"Point.fromAffine"),Un(e.fromBytes,"Point.fromBytes"),Un(e.fromHex,"Point.fromHex"),mn(e.BASE,"Point.BASE"),mn(e.ZERO,"Point.ZERO"),Ns(e.Fp),Ns(e.Fn)}function rp(r,e){Bo(r),np(e,r);let t=wa(r.Fp,e.map(
n=>n.Z));return e.map((n,s)=>r.fromAffine(n.toAffine(t[s])))}function ux(r,e,t=1){if(Bs(r,"windowSize"),r<t||r>e)throw new RangeError("invalid window size, expected ["+t+".."+e+"], got W="+r)}function hx(r,e){
let t=r*(4*e+128);if(t>ep)throw new RangeError("invalid window size: table would need ~"+Math.ceil(t/2**20)+" MiB, max "+ep/2**20+" MiB")}function dx(r,e){if(r!==void 0){Un(r,"randomBytes");try{let t=r(
e);if(!To(t)||t.length!==e)return}catch{return}return r}}function np(r,e){da(r,"points"),r.forEach((t,n)=>{if(!(t instanceof e))throw new Error("invalid point at index "+n)})}function px(r,e,t){if(!Array.
isArray(r))throw new Error("array of scalars expected");r.forEach((n,s)=>{if(!(t===void 0?e.isValid(n):gn(n)&&n<t))throw new Error("invalid scalar at index "+s)})}var sp=new WeakMap;function eu(r){return sp.
get(r)||1}function mx(r,e){let t=r.double(),n=[r];for(let s=1;s<e;s++)n.push(n[s-1].add(t));return n}function gx(r,e){let t=2**e,n=t/2,s=BigInt(t-1),o=[];for(;r>tu;){let i=0;r&Co&&(i=Number(r&s),i>=n&&
(i-=t),r-=BigInt(i)),o.push(i),r>>=Co}return o}function wx(r,e,t){let n=2**e,s=n/2,o=BigInt(n-1),i=BigInt(e),a=[];for(let c=0;c<t;c++){let f=Number(r&o);r>>=i,f>s&&(f-=n,r+=Co),a.push(f)}if(r!==tu)throw new Error(
"invalid wnaf");return a}function yx(r,e,t){let n=0;for(let o of t)n=Math.max(n,o.length);let s=r;for(let o=n-1;o>=0;o--){o!==n-1&&(s=s.double());for(let i=0;i<t.length;i++){let a=t[i][o];if(a){let c=e[i][Math.
abs(a)-1>>1];s=s.add(a<0?c.negate():c)}}}return s}var xa=class{Point;BASE;ZERO;randomBytes;wnafPrecomputes=new WeakMap;baseCanBeBlinded;bits;constructor(e,t){Bo(e),this.randomBytes=dx(t,Ql),this.Point=
e,this.BASE=e.BASE,this.ZERO=e.ZERO,this.bits=e.Fn.BITS}buildWnafTable(e,t,n){let s=Math.ceil(n/t)+1,o=2**(t-1),i=[],a=e;for(let c=0;c<s;c++){let f=a;for(let l=0;l<o;l++)i.push(f),f=f.add(a);a=i[i.length-
1].double()}return{W:t,bits:n,windows:s,comp:i}}wnafCachedCT(e,t){let{W:n,windows:s,comp:o}=e,i=2**(n-1),a=wx(t,n,s),c=this.ZERO,f=this.BASE;for(let l=0;l<s;l++){let u=a[l],h=l*i,d=Math.abs(u)-1,p=o[h];
for(let m=1;m<i;m++)p=m===d?o[h+m]:p;let g=p.negate();u===0?f=f.add(o[h]):c=c.add(u<0?g:p)}return{p:c,f}}getWnafPrecomputes(e,t,n,s){let o=this.wnafPrecomputes.get(t),i=o?.find(a=>a.W===e&&a.bits===n);
return i||(i=this.buildWnafTable(t,e,n),typeof s=="function"&&(i={...i,comp:s(i.comp)}),o||(o=[],this.wnafPrecomputes.set(t,o)),o.push(i)),i}assertPoint(e){if(!(e instanceof this.Point))throw new TypeError(
'"point" expected Point instance, got type='+typeof e)}validateMulInput(e,t){if(this.assertPoint(e),!Gl(t,Co,this.Point.Fn.ORDER))throw new Error("invalid scalar")}runCT(e,t,n,s){let o=eu(e);return o===
1?this.fixedWindowCT(e,t,n):this.wnafCachedCT(this.getWnafPrecomputes(o,e,n,s),t)}mulCT(e,t,n){return this.validateMulInput(e,t),this.runCT(e,t,this.bits,n)}mulCTBlinded(e,t,n){if(this.validateMulInput(
e,t),this.randomBytes===void 0)throw new Error("randomBytes is required for scalar blinding");let s=this.Point.Fn.BITS+Qd,o=this.randomBytes(Ql);if(!To(o)||o.length!==Ql)throw new Error("randomBytes r\
eturned invalid byte array");o[0]=o[0]&63|128;let i=t+pa(o)*this.Point.Fn.ORDER;return this.runCT(e,i,s,n)}fixedWindowCT(e,t,n){let s=lx,o=1<<s,i=Kd(s),a=new Array(o);a[0]=this.ZERO;for(let l=1;l<o;l++)
a[l]=a[l-1].add(e);let c=Math.ceil(n/s),f=this.ZERO;for(let l=c-1;l>=0;l--){if(l!==c-1)for(let d=0;d<s;d++)f=f.double();let u=Number(t>>BigInt(l*s)&i),h=a[0];for(let d=1;d<o;d++)h=d===u?a[d]:h;f=f.add(
h)}return{p:f,f}}shouldBlind(e,t){return this.randomBytes===void 0?!1:t===Co?!0:e!==this.BASE?!1:(this.baseCanBeBlinded===void 0&&(this.baseCanBeBlinded=this.mulUnsafe(this.BASE,this.Point.Fn.ORDER).is0()),
this.baseCanBeBlinded)}mulSecret(e,t,n,s){return this.shouldBlind(e,n)?this.mulCTBlinded(e,t,s):this.mulCT(e,t,s)}mulUnsafe(e,t,n){if(this.assertPoint(e),!gn(t))throw new Error("invalid scalar");let s=eu(
e);if(s===1||t>=this.Point.Fn.ORDER)return xx(this.Point,[e],[t],!0);let o=this.getWnafPrecomputes(s,e,this.bits,n);return this.wnafCachedCT(o,t).p}setWindowSize(e,t){this.assertPoint(e),ux(t,this.bits);
let n=Math.ceil((this.bits+Qd)/t)+1;hx(n*2**(t-1),this.Point.Fp.BYTES),sp.set(e,t),this.wnafPrecomputes.delete(e)}hasWindowSize(e){return eu(e)!==1}};function xx(r,e,t,n=!1){if(Bo(r),np(e,r),Jt(n,"all\
owOversized"),px(t,r.Fn,n?r.Fn.ORDER**fx:void 0),e.length!==t.length)throw new Error("arrays of points and scalars must have equal length");let s=e.map(i=>mx(i,4)),o=t.map(i=>gx(i,4));return yx(r.ZERO,
s,o)}function tp(r,e,t){if(e){if(e.ORDER!==r)throw new Error("Field.ORDER must match order: Fp == p, Fn == n");return Ns(e),e}else return ya(r,{isLE:t})}function op(r,e,t={},n){if(r!=="weierstrass"&&r!=="e\
dwards")throw new Error('expected curve type "weierstrass" or "edwards"');if(n===void 0&&(n=r==="edwards"),!e||typeof e!="object")throw new Error(`expected valid ${r} CURVE object`);Qt(t);let s=r==="w\
eierstrass"?"b":"d",o={};for(let c of["p","n","h","Gx","Gy","a",s]){let f=Ue(e,c);f!==void 0&&(o[c]=f)}for(let c of["p","n","h"]){let f=o[c];if(!(gn(f)&&f!==tu))throw new Error(`CURVE.${c} must be pos\
itive bigint`)}let i=tp(o.p,Ue(t,"Fp"),n),a=tp(o.n,Ue(t,"Fn"),n);for(let c of["Gx","Gy","a",s])if(!i.isValid(o[c]))throw new Error(`CURVE.${c} must be valid field element of CURVE.Fp`);return e=Object.
freeze({...e,...o}),{CURVE:e,Fp:i,Fn:a}}function ba(r,e){return function(n){let s=r(n);return{secretKey:s,publicKey:e(s)}}}var va=BigInt(0),No=BigInt(1),ka=BigInt(2),bx=BigInt(4),ip=BigInt(8);function vx(r,e,t,n){let s=r.sqr(t),o=r.sqr(n),i=r.add(r.mul(e.a,s),o),a=r.add(r.ONE,r.mul(e.d,r.mul(s,o)));return r.eql(i,a)}function ap(r,e={}){
Qt(e,{},{FpFnLE:"boolean"},"extraOpts");let t=e,n=op("edwards",r,t,Ue(t,"FpFnLE")),{Fp:s,Fn:o}=n,i=n.CURVE,{h:a}=i;if(_o(s,i.a)!==1)throw new Error("edwards: CURVE.a must be a square in Fp for complet\
e addition formulas");if(_o(s,i.d)!==-1)throw new Error("edwards: CURVE.d must be a non-square in Fp for complete addition formulas");Qt(t,{},{uvRatio:"function",randomBytes:"function"});let c=Ue(t,"r\
andomBytes")??Lo,f=Ue(t,"uvRatio"),l=ka<<BigInt(s.BYTES*8)-No;if(!s.isLE)throw new RangeError("edwards: Fp must be little-endian");if(s.ORDER>=l>>No)throw new RangeError("edwards: Fp needs a spare top\
 bit for the sign of x, use wider Fp");function u(k){if(!s.isOdd)throw new Error("Field does not have .isOdd()");return s.isOdd(k)}let h=f===void 0?(k,b)=>{try{return{isValid:!0,value:s.sqrt(s.div(k,b))}}catch{
return{isValid:!1,value:va}}}:f;if(!vx(s,i,i.Gx,i.Gy))throw new Error("bad curve params: generator point");let d=s.eql(i.a,s.neg(s.ONE))?k=>s.neg(k):s.eql(i.a,s.ONE)?k=>k:k=>s.mul(i.a,k);function p(k,b,E=!1){
let M=E?No:va;return Dn("coordinate "+k,b,M,s.ORDER),b}function g(k){if(!(k instanceof m))throw new Error("EdwardsPoint expected")}class m{static BASE=new m(i.Gx,i.Gy,s.ONE,s.mul(i.Gx,i.Gy));static ZERO=new m(
s.ZERO,s.ONE,s.ONE,s.ZERO);static Fp=s;static Fn=o;X;Y;Z;T;constructor(b,E,M,U){this.X=p("x",b),this.Y=p("y",E),this.Z=p("z",M,!0),this.T=p("t",U),Object.freeze(this)}static CURVE(){return i}static fromAffine(b){
if(b instanceof m)throw new Error("extended point not allowed");let{x:E,y:M}=b||{};return p("x",E),p("y",M),new m(E,M,s.ONE,s.mul(E,M))}static fromBytes(b,E=!1){let M=s.BYTES,{a:U,d:L}=i;b=ar(ot(b,M,"\
point")),Jt(E,"zip215");let J=ar(b),j=b[M-1];J[M-1]=j&-129;let F=Fr(J),Q=E?l:s.ORDER;Dn("point.y",F,va,Q);let q=s.sqr(F),K=s.sub(q,s.ONE),$=s.sub(s.mulN(L,q),U),{isValid:A,value:N}=h(K,$);if(!A)throw new RangeError(
"bad point: invalid y coordinate");let D=u(N),X=(j&128)!==0;if(!E&&s.is0(N)&&X)throw new RangeError("bad point: x=0 and x_0=1");return X!==D&&(N=s.neg(N)),m.fromAffine({x:N,y:E?s.create(F):F})}static fromHex(b,E=!1){
return m.fromBytes(jd(b),E)}get x(){return this.toAffine().x}get y(){return this.toAffine().y}precompute(b=6,E=!0){return Jt(E,"isLazy"),w.setWindowSize(this,b),E||this.multiply(ka),this}assertValidity(){
let b=this,{a:E,d:M}=i;if(b.is0())throw new RangeError("bad point: ZERO");let{X:U,Y:L,Z:J,T:j}=b,F=s.sqr(U),Q=s.sqr(L),q=s.sqr(J),K=s.sqr(q),$=s.mul(F,E),A=s.mul(s.add($,Q),q),N=s.add(K,s.mul(M,s.mul(
F,Q)));if(!s.eql(A,N))throw new RangeError("bad point: equation left != right (1)");let D=s.mul(U,L),X=s.mul(J,j);if(!s.eql(D,X))throw new RangeError("bad point: equation left != right (2)")}equals(b){
g(b);let{X:E,Y:M,Z:U}=this,{X:L,Y:J,Z:j}=b,F=s.mul(E,j),Q=s.mul(L,U),q=s.mul(M,j),K=s.mul(J,U);return s.eql(F,Q)&&s.eql(q,K)}is0(){return this.equals(m.ZERO)}negate(){return new m(s.neg(this.X),this.Y,
this.Z,s.neg(this.T))}double(){let{X:b,Y:E,Z:M}=this,U=s.sqr(b),L=s.sqr(E),J=s.mul(s.sqr(M),ka),j=d(U),F=s.addN(b,E),Q=s.sub(s.subN(s.sqr(F),U),L),q=s.addN(j,L),K=s.subN(q,J),$=s.subN(j,L),A=s.mul(Q,K),
N=s.mul(q,$),D=s.mul(Q,$),X=s.mul(K,q);return new m(A,N,X,D)}add(b){g(b);let{d:E}=i,{X:M,Y:U,Z:L,T:J}=this,{X:j,Y:F,Z:Q,T:q}=b,K=s.mul(M,j),$=s.mul(U,F),A=s.mul(s.mulN(J,E),q),N=s.mul(L,Q),D=s.sub(s.subN(
s.mulN(s.addN(M,U),s.addN(j,F)),K),$),X=s.subN(N,A),oe=s.addN(N,A),ie=s.sub($,d(K)),te=s.mul(D,X),be=s.mul(oe,ie),Pe=s.mul(D,ie),Ie=s.mul(X,oe);return new m(te,be,Ie,Pe)}subtract(b){return g(b),this.add(
b.negate())}multiply(b){if(!o.isValidNot0(b))throw new RangeError("invalid scalar: expected 1 <= sc < curve.n");let{p:E,f:M}=w.mulSecret(this,b,a,y);return y([E,M])[0]}multiplyUnsafe(b){if(!o.isValid(
b))throw new RangeError("invalid scalar: expected 0 <= sc < curve.n");return b===va?m.ZERO:this.is0()||b===No?this:w.mulUnsafe(this,b,y)}isSmallOrder(){return this.clearCofactor().is0()}isTorsionFree(){
return w.mulUnsafe(this,i.n).is0()}toAffine(b){let E=this,M=b;if(M!=null&&typeof M!="bigint")throw new TypeError('"invertedZ" expected bigint, got type='+typeof M);let{X:U,Y:L,Z:J}=E,j=E.is0();M==null&&
(M=j?s.create(ip):s.inv(J));let F=s.mul(U,M),Q=s.mul(L,M),q=s.mul(J,M);if(j)return{x:s.ZERO,y:s.ONE};if(!s.eql(q,s.ONE))throw new Error("invZ was invalid");return{x:F,y:Q}}clearCofactor(){return a===No?
this:a===ka?this.double():a===bx?this.double().double():a===ip?this.double().double().double():this.multiplyUnsafe(a)}toBytes(){let{x:b,y:E}=this.toAffine(),M=s.toBytes(E);return M[M.length-1]|=u(b)?128:
0,M}toHex(){return Fd(this.toBytes())}toString(){return`<Point ${this.is0()?"ZERO":this.toHex()}>`}}let y=k=>rp(m,k),w=new xa(m,c);return w.bits>=6&&m.BASE.precompute(6),Object.freeze(m.prototype),Object.
freeze(m),m}function cp(r,e,t={}){if(Bo(r),typeof e!="function")throw new Error('"hash" function param is required');let n=e,s=t;Qt(s,{},{adjustScalarBytes:"function",randomBytes:"function",domain:"function",prehash:"\
function",zip215:"boolean",mapToCurve:"function",toMontgomery:"function",toMontgomerySecret:"function"});let o=Ue(s,"prehash"),{BASE:i,Fp:a,Fn:c}=r;if(!c.isLE)throw new RangeError("eddsa: Fn must be l\
ittle-endian");let f=n.outputLen,l=2*a.BYTES;if(f!==void 0&&(Io(f,"hash.outputLen"),f!==l))throw new Error(`hash.outputLen must be ${l}, got ${f}`);let u=Ue(s,"randomBytes")??Lo,h=Ue(s,"toMontgomery"),
d=Ue(s,"toMontgomerySecret"),p=Ue(s,"adjustScalarBytes"),g=p===void 0?A=>A:p,m=Ue(s,"domain"),y=m===void 0?(A,N,D)=>{if(Jt(D,"phflag"),N.length||D)throw new Error("Contexts/pre-hash are not supported");
return A}:m;function w(A){return c.create(Fr(A))}function k(A){let N=F.secretKey;ot(A,F.secretKey,"secretKey");let D=ot(n(A),2*N,"hashedSecretKey"),X=g(D.slice(0,N)),oe=D.slice(N,2*N),ie=w(X);return{head:X,
prefix:oe,scalar:ie}}function b(A){let{head:N,prefix:D,scalar:X}=k(A),oe=i.multiply(X),ie=oe.toBytes();return{head:N,prefix:D,scalar:X,point:oe,pointBytes:ie}}function E(A){return b(A).pointBytes}function M(A=Uint8Array.
of(),...N){let D=zl(...N);return w(n(y(D,ot(A,void 0,"context"),!!o)))}function U(A,N,D={}){Qt(D,{},{},"options"),A=ar(ot(A,void 0,"message"));let X=Ue(D,"context");X!==void 0&&(X=ar(ot(X,void 0,"cont\
ext"))),o&&(A=o(A));let{prefix:oe,scalar:ie,pointBytes:te}=b(N),be=M(X,oe,A),Pe=i.multiply(be).toBytes(),Ie=M(X,Pe,te,A),Fe=c.create(be+Ie*ie);if(!c.isValid(Fe))throw new Error("sign failed: invalid s");
let Ge=zl(Pe,c.toBytes(Fe));return ot(Ge,F.signature,"result")}let L={zip215:Ue(s,"zip215")};function J(A,N,D,X=L){Qt(X);let oe=Ue(X,"context"),ie=Ue(X,"zip215"),te=ie===void 0?!!L.zip215:ie,be=F.signature;
A=ar(ot(A,be,"signature")),N=ot(N,void 0,"message"),D=ar(ot(D,F.publicKey,"publicKey")),te!==void 0&&Jt(te,"zip215"),y(Uint8Array.of(),oe===void 0?Uint8Array.of():ot(oe,void 0,"context"),!!o),o&&(N=o(
N));let Pe=be/2,Ie=A.subarray(0,Pe),Fe=Fr(A.subarray(Pe,be)),Ge,ft,rt;try{Ge=r.fromBytes(D,te),ft=r.fromBytes(Ie,te),rt=i.multiplyUnsafe(Fe)}catch{return!1}if(!te&&Ge.isSmallOrder())return!1;let Ht=M(
oe,Ie,D,N);return ft.add(Ge.multiplyUnsafe(Ht)).subtract(rt).clearCofactor().is0()}let j=a.BYTES,F={secretKey:j,publicKey:j,signature:2*j,seed:j};function Q(A){return A=A===void 0?u(F.seed):A,ot(A,F.seed,
"seed")}function q(A){return To(A)&&A.length===F.secretKey}function K(A,N){N!==void 0&&Jt(N,"zip215");try{return!!r.fromBytes(A,N===void 0?L.zip215:N)}catch{return!1}}let $={getExtendedPublicKey:b,randomSecretKey:Q,
isValidSecretKey:q,isValidPublicKey:K,toMontgomery(A){if(h===void 0)throw new Error("Montgomery conversion is not supported for this curve");return h(r.fromBytes(A))},toMontgomerySecret(A){if(d===void 0)
throw new Error("Montgomery conversion is not supported for this curve");return d(A)}};return Object.freeze(F),Object.freeze($),Object.freeze({keygen:ba(Q,E),getPublicKey:E,sign:U,verify:J,utils:$,Point:r,
lengths:F})}var jn=BigInt(0),tr=BigInt(1),Sa=BigInt(2);function fp(r,e){return r+e-(e>>tr<<tr)}function kx(r){let e=BigInt(6)*r;return(t,n,s)=>{let o=n+s,a=((e+s-n)*t+n)%r;return{x_2:a,x_3:o-a}}}function Sx(r){Qt(r,{P:"bigint",type:"string",adjustScalarBytes:"function",powPminus2:"function"},{randomBytes:"function",scalarMultBase:"function"});let e=r;return Object.freeze({...e,P:e.P,type:e.type,
adjustScalarBytes:e.adjustScalarBytes,powPminus2:e.powPminus2,randomBytes:Ue(e,"randomBytes"),scalarMultBase:Ue(e,"scalarMultBase")})}function lp(r){let e=Sx(r),{P:t,type:n,adjustScalarBytes:s,powPminus2:o,
randomBytes:i}=e,a=e.scalarMultBase,c=n==="x25519";if(!c&&n!=="x448")throw new Error("invalid type");let f=i===void 0?Lo:i,l=c?255:448,u=kx(t),h=c?32:56,d=BigInt(c?9:5),p=BigInt(c?121665:39081),g=c?Sa**
BigInt(254):Sa**BigInt(447),m=c?BigInt(8)*(Sa**BigInt(251)-tr):BigInt(4)*(Sa**BigInt(445)-tr),y=g+m+tr,w=A=>je(A,t),k=b(d);function b(A){return ma(w(A),h)}function E(A){let N=ar(ot(A,h,"uCoordinate"));
return c&&(N[31]&=127),w(Fr(N))}function M(A){return Fr(s(ar(ot(A,h,"scalar"))))}let U=new Set(c?[jn,tr,t-tr,BigInt("325606250916557431795983626356110631294008115727848805560023387167927233504"),BigInt(
"39382357235489614581723060781553021112529911719440698176882885853963445705823")]:[jn,tr,t-tr]);function L(A,N){let D=E(N);if(U.has(D))throw new Error("invalid private or public key received");let X=Q(
D,M(A));if(X===jn)throw new Error("invalid private or public key received");return b(X)}function J(A){if(a===void 0)return L(A,k);let N=M(A);Dn("scalar",N,g,y);let D=w(a(N));if(D===jn)throw new Error(
"invalid private or public key received");return b(D)}let j=J,F=L;function Q(A,N){Dn("u",A,jn,t),Dn("scalar",N,g,y);let D=N,X=t+A,oe=tr,ie=jn,te=A,be=tr,Pe=D^D>>tr;for(let Ge=BigInt(l-1);Ge>=jn;Ge--){
let ft=fp(t,Pe>>Ge);({x_2:oe,x_3:te}=u(ft,oe,te)),{x_2:ie,x_3:be}=u(ft,ie,be);let rt=oe+ie,Ht=w(rt*rt),Br=oe-ie,on=w(Br*Br),Cn=Ht-on,ws=te+be,ys=te-be,xs=w(ys*rt),bs=w(ws*Br),vs=xs+bs,ks=xs-bs;te=w(vs*
vs),be=w(X*w(ks*ks)),oe=w(Ht*on),ie=w(Cn*(Ht+w(p*Cn)))}let Ie=fp(t,D);({x_2:oe,x_3:te}=u(Ie,oe,te)),{x_2:ie,x_3:be}=u(Ie,ie,be);let Fe=o(ie);return w(oe*Fe)}let q={secretKey:h,publicKey:h,seed:h},K=A=>(A=
A===void 0?f(h):A,ot(A,q.seed,"seed"),A),$={randomSecretKey:K};return Object.freeze(q),Object.freeze($),Object.freeze({keygen:ba(K,j),getSharedSecret:F,getPublicKey:j,scalarMult:L,scalarMultBase:J,utils:$,
GuBytes:k.slice(),lengths:q})}var up=BigInt(0),ru=BigInt(1),hp=BigInt(2),Ex=BigInt(3),Ax=BigInt(5),Ox=BigInt(8),Ea=BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed"),Mx={p:Ea,n:BigInt("0x10000000000000000\
00000000000000014def9dea2f79cd65812631a5cf5d3ed"),h:Ox,a:BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffec"),d:BigInt("0x52036cee2b6ffe738cc740797779e89800700a4d4141d8ab75eb4d\
ca135978a3"),Gx:BigInt("0x216936d3cd6e53fec0a4e231fdd6dc5c692cc7609525a7b2c9562d608f25d51a"),Gy:BigInt("0x6666666666666666666666666666666666666666666666666666666666666658")};function mp(r){let e=BigInt(
10),t=BigInt(20),n=BigInt(40),s=BigInt(80),o=Ea,a=r*r%o*r%o,c=er(a,hp,o)*a%o,f=er(c,ru,o)*r%o,l=er(f,Ax,o)*f%o,u=er(l,e,o)*l%o,h=er(u,t,o)*u%o,d=er(h,n,o)*h%o,p=er(d,s,o)*d%o,g=er(p,s,o)*d%o,m=er(g,e,
o)*l%o;return{pow_p_5_8:er(m,hp,o)*r%o,b2:a}}function nu(r){return r[0]&=248,r[31]&=127,r[31]|=64,r}var dp=BigInt("19681161376707505956807079304988542015446066515923890162744021073123829784752");function Rx(r,e){
let t=Ea,n=je(e*e*e,t),s=je(n*n*e,t),o=mp(r*s).pow_p_5_8,i=je(r*n*o,t),a=je(e*i*i,t),c=i,f=je(i*dp,t),l=a===r,u=a===je(-r,t),h=a===je(-r*dp,t);return l&&(i=c),(u||h)&&(i=f),Jd(i,t)&&(i=je(-i,t)),{isValid:l||
u,value:i}}var Ho=ap(Mx,{uvRatio:Rx}),pp=Ho.Fp;function Tx(r){let{y:e}=r;return pp.toBytes(pp.div(ru+e,ru-e))}function Lx(r){let e=Ho.Fp.BYTES;return Xt(r,e),nu(gl(r.subarray(0,e))).slice(0,e)}function Ix(r){return cp(Ho,gl,Object.assign({adjustScalarBytes:nu,toMontgomery:Tx,toMontgomerySecret:Lx,zip215:!0},r))}var qn=Ix({});var gp=(()=>{let r=Ea,e=t=>{let{pow_p_5_8:n,b2:s}=mp(t);return je(er(n,Ex,r)*s,r)};return lp({P:r,type:"x25519",powPminus2:e,adjustScalarBytes:nu,scalarMultBase:t=>{let n=je(t,Ho.Fn.ORDER);if(n===up)return up;
let s=Ho.BASE.multiply(n);return je((s.Z+s.Y)*e(je(s.Z-s.Y,r)),r)}})})();var wp=Object.freeze(["0100000000000000000000000000000000000000000000000000000000000000","c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a","0000000000000000000000000000000000000000000\
000000000000000000080","26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05","ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f","26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3\
c63339b13802886d53fc85","0000000000000000000000000000000000000000000000000000000000000000","c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac03fa"]);var _x=wr("guildhall\0"),Cx=Ke("302e020100300506032b657004220420");function yp(r){return`${r.slice(0,62)}${Number.parseInt(r.slice(62),16)&127}`.toLowerCase()}var Bx=new Set([...wp,`ed${"ff".repeat(31)}`,
`ee${"ff".repeat(31)}`].map(yp));function xp(r){return Bx.has(yp(r))}function su(r){return Pt(_x,Ke(r))}function Lt(r){return Xe(Ss(r))}var St=class{#e;#t;public;constructor(e=Lt(32)){this.#e=Ke(e.trim());
let t=Pt(Cx,Xt(this.#e,32));this.#t=Ls?.createPrivateKey({key:t,format:"der",type:"pkcs8"});let n=this.#t?.export({format:"jwk"}).x;this.public=Xe(n?Buffer.from(n,"base64url"):qn.getPublicKey(this.#e))}exportSeed(){
return Xe(this.#e)}sign(e){let t=su(e);return Xe((this.#t&&Ls?.sign(null,t,this.#t))??qn.sign(t,this.#e))}signed(e,t){return{value:t,signature:this.sign(e(t))}}};function It(r,e,t){if(xp(r))return!1;let[
n,s,o]=[Ke(r),su(e),Ke(t)];try{let i=()=>({kty:"OKP",crv:"Ed25519",x:Buffer.from(n).toString("base64url")});return Ls?.verify(null,s,{key:i(),format:"jwk"},o)?!0:qn.verify(o,s,n,{zip215:!0})}catch{return!1}}
async function Aa(r){let e=new Map,t=async([s,o,i])=>{let{subtle:a}=globalThis.crypto;e.has(s)||e.set(s,a.importKey("raw",Ke(s),"Ed25519",!1,["verify"]));let c=await e.get(s);return!xp(s)&&a.verify("E\
d25519",c,Ke(i),su(o))},n=await Promise.all(r.map(s=>t(s).catch(()=>!1)));return r.every((s,o)=>n[o]||It(...s))}function Et(r,e,{value:t,signature:n}){return It(r,e(t),n)}var ou=200,Nx=2048,Oa=20,Po=R({stream:an(8),next:_,time:I});function jr(...r){let e=r.flat().sort((n,s)=>Number(n.next-s.next)||n.time-s.time);return[...new Map(e.map(n=>[n.stream,n])).values()].sort(
(n,s)=>s.time-n.time||(n.stream<s.stream?-1:1)).slice(0,Nx)}function Kn(r){return r.slice(0,16)}function iu(r,e){let t=jr(e,r).slice(0,ou);return t.every(n=>r.includes(n))?null:t}function bp(r){let e=new Uint8Array(
ou*Oa);for(let[t,n]of r.entries())e.set(se(Po,n),t*Oa);return e}function vp(r){return Array.from({length:ou},(t,n)=>Ne(Po,r.subarray(n*Oa,(n+1)*Oa))).filter(({next:t})=>t>0n)}function kp(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}var Ma=r=>r?`"${r}" `:"";function Hs(r,e=""){if(typeof r!="number")throw new TypeError(Ma(e)+"expected number, got "+typeof r);if(!Number.isSafeInteger(r)||r<0)throw new RangeError(Ma(e)+"expected integer >= 0, got "+r);return r}function Sp(r,e=""){if(typeof r!="boolean")throw new TypeError(Ma(e)+"expected boolean, got type="+typeof r);return r}function Uo(r,e,t=""){if(kp(r)&&(e===void 0||r.length===e))return r;e!==void 0&&Hs(
e,"length");let n=kp(r),s=e!==void 0?` of length ${e}`:"",o=n?`length=${r.length}`:`type=${typeof r}`,i=Ma(t)+"expected Uint8Array"+s+", got "+o;throw n?new RangeError(i):new TypeError(i)}function au(r,e=!0){if(e!==!0&&e!==!1)throw new TypeError('"checkFinished" expected boolean, got type='+typeof e);if(r.destroyed)throw new Error("hash was destroyed");if(e&&r.finished)throw new Error(
"digest() was already called")}function Ep(r,e){Uo(r,void 0,"output");let t=e.outputLen;if(!(r.length>=t))throw new RangeError('"output" expected length >= '+t)}function cu(r){return new DataView(r.buffer,r.byteOffset,r.byteLength)}function Ap(r,e,t,n=!1){let s=Uint8Array.prototype,o=Object.getPrototypeOf,i=ArrayBuffer.isView,a=Object.prototype.hasOwnProperty,c=Object.getOwnPropertyDescriptor(o(s),Symbol.toStringTag).get;return Object.
freeze(Object.assign((l,u)=>n&&u!==void 0||!i(l)||o(l)!==s||c.call(l)!=="Uint8Array"||a.call(l,"length")||a.call(l,"buffer")||a.call(l,"byteOffset")||a.call(l,"byteLength")||l.length>e?r(l,u):t(l,l.length),
r))}function Hx(r,e,t){let n=e(void 0);return r.outputLen=n.outputLen,r.blockLen=n.blockLen,r.canXOF=n.canXOF,r.create=s=>e(s),t&&Object.assign(r,t),Object.freeze(r)}function Op(r,e){return Hx((n,s)=>{
let o=r(s);try{return o.update(n).digest()}catch(i){throw o.destroy(),i}},r,e)}var Mp=r=>({oid:Uint8Array.from([6,9,96,134,72,1,101,3,4,2,r])});var Px=r=>r/2**32|0,Ux=r=>r>>>0;function Rp(r,e,t,n){let s=Px(t),o=Ux(t);r.setUint32(e,n?o:s,n),r.setUint32(e+4,n?s:o,n)}var Ra=class{blockLen;outputLen;canXOF=!1;padOffset;isLE;buffer;view;finished=!1;length=0;pos=0;destroyed=!1;constructor(e,t,n,s){Hs(e,"blockLen"),Hs(t,"outputLen"),Hs(n,"padOffset"),Sp(s,"isLE"),this.
blockLen=e,this.outputLen=t,this.padOffset=n,this.isLE=s,this.buffer=new Uint8Array(e),this.view=cu(this.buffer)}update(e){au(this),Uo(e);let{view:t,buffer:n,blockLen:s}=this,o=e.length,i=!1;for(let a=0;a<
o;){let c=Math.min(s-this.pos,o-a);if(c===s){if(o-a<2*s&&e.byteLength-a>=s){n.set(o===s?e:e.subarray(a,a+s)),this.process(t,0),n.fill(0),a+=s,i=!0;continue}let f=cu(e);for(;s<=o-a;a+=s)this.process(f,
a);i=!0;continue}n.set(a===0&&c===o?e:e.subarray(a,a+c),this.pos),this.pos+=c,a+=c,this.pos===s&&(this.process(t,0),this.pos=0,i=!0)}return this.length+=e.length,i&&this.roundClean(),this}digestInto(e){
au(this),Ep(e,this),this.finished=!0;let{buffer:t,view:n,blockLen:s,isLE:o}=this,{pos:i}=this;t[i++]=128,t.fill(0,i),this.padOffset>s-i&&(this.process(n,0),t.fill(0)),Rp(n,s-8,this.length*8,o),this.process(
n,0),this.roundClean();let a=this.outputLen,c=a/4,f=this.get();if(a%4||c>f.length)throw new Error("invalid outputLen");for(let l=0,u=0;l<c;l++,u+=4){let h=f[l];o?(e[u]=h,e[u+1]=h>>>8,e[u+2]=h>>>16,e[u+
3]=h>>>24):(e[u]=h>>>24,e[u+1]=h>>>16,e[u+2]=h>>>8,e[u+3]=h)}}digest(){let{buffer:e,outputLen:t}=this;this.digestInto(e);let n=e.slice(0,t);return this.destroy(),n}_cloneIntoMeta(e){let{buffer:t,length:n,
finished:s,destroyed:o,pos:i}=this;return e.destroyed=o,e.finished=s,e.length=n,e.pos=i,i&&e.buffer.set(t),e}clone(){return this._cloneInto()}};function fu(r,e,t){let n=0;for(let s=2,o=0;o<r.length;s++){
let i=2;for(;s%i;)i++;if(i===s){let a=e(s)%1*4294967296|0;r[o++]=a,n=(n<<5)-n+a|0}}if(n!==t)throw new Error("invalid SHA2 constants");return r}var lu=fu(new Uint32Array(8),Math.sqrt,-1516613119);var Tp=fu(new Int32Array(64),Math.cbrt,-366505483),Ta=new Int32Array(new ArrayBuffer(64)),uu=!1;function Dx(r,e,t){r[e]=t>>>24,r[e+1]=t>>>16,r[e+2]=t>>>8,r[e+3]=t}var Fx=new Int32Array(8);function Lp(r,e){
let t=r[0],n=r[1],s=r[2],o=r[3],i=r[4],a=r[5],c=r[6],f=r[7],l=0,u=0;for(let h=0;h<64;h+=2){let d=h&15,p=e[d];if(h>=16){let y=e[d+1&15],w=e[d+14&15];p=(p+((y>>>7|y<<25)^(y>>>18|y<<14)^y>>>3)|0)+(e[d+9&
15]+((w>>>17|w<<15)^(w>>>19|w<<13)^w>>>10)|0)|0,e[d]=p}l=((f+Tp[h]|0)+p|0)+(c^i&(a^c))|0,l=l+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|
0,f=c,c=a,a=i,i=o+l|0,o=s,s=n,n=t,t=l+u|0;let g=h+1&15,m=e[g];if(h>=16){let y=e[g+1&15],w=e[g+14&15];m=(m+((y>>>7|y<<25)^(y>>>18|y<<14)^y>>>3)|0)+(e[g+9&15]+((w>>>17|w<<15)^(w>>>19|w<<13)^w>>>10)|0)|0,
e[g]=m}l=((f+Tp[h+1]|0)+m|0)+(c^i&(a^c))|0,l=l+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|0,f=c,c=a,a=i,i=o+l|0,o=s,s=n,n=t,t=l+u|0}r[0]=
t+r[0]|0,r[1]=n+r[1]|0,r[2]=s+r[2]|0,r[3]=o+r[3]|0,r[4]=i+r[4]|0,r[5]=a+r[5]|0,r[6]=c+r[6]|0,r[7]=f+r[7]|0}function jx(r,e,t,n,s,o){o.set(t);for(let a=0;;a+=64){let c=Math.min(64,Math.max(0,e-a)),f=0;
for(;f+4<=c;f+=4){let d=a+f;s[f>>>2]=r[d]<<24|r[d+1]<<16|r[d+2]<<8|r[d+3]}for(let d=f>>>2;d<16;d++)s[d]=0;let l=0,u=24;for(;f<c;f++,u-=8)l|=r[a+f]<<u;e>=a&&c<64&&(s[f>>>2]=l|128<<u);let h=e-a<56;if(h&&
(s[15]=e*8),Lp(o,s),h)break}let i=new Uint8Array(n);for(let a=0;a<n;a+=4)Dx(i,a,o[a>>>2]);return i}function qx(r,e,t,n){let s=!uu,o=s?Ta:new Int32Array(16),i=s?Fx:new Int32Array(8);s&&(uu=!0);try{return jx(
r,e,t,n,o,i)}finally{for(let a=0;a<16;a++)o[a]=0;for(let a=0;a<8;a++)i[a]=0;s&&(uu=!1)}}function Kx(r,e){let t=r.outputLen;return Ap(r,119,(n,s)=>qx(n,s,e,t))}var hu=class extends Ra{S;constructor(e,t){
super(64,e,8,!1);let n=new Int32Array(8);n.set(t),this.S=n}get(){return this.S}_cloneInto(e){return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let n=0;n<16;n++,t+=
4)Ta[n]=e.getInt32(t,!1);Lp(this.S,Ta)}roundClean(){for(let e=0;e<16;e++)Ta[e]=0}destroy(){this.destroyed=!0,this.buffer.fill(0);for(let e=0;e<8;e++)this.S[e]=0}},du=class extends hu{constructor(){super(
32,lu)}};var Ip=Kx(Op(()=>new du,Mp(1)),lu);var $x=r=>r[0]==="\u3042\u3044\u3053\u304F\u3057\u3093";function _p(r){for(let e=0;e<r.length;e++){let t=r.charCodeAt(e);if(t>=55296&&t<=56319){if(e+1>=r.length)return!1;let n=r.charCodeAt(++e);if(n<56320||
n>57343)return!1}else if(t>=56320&&t<=57343)return!1}return!0}function Wx(r){if(typeof r!="string")throw new TypeError("invalid mnemonic type: "+typeof r);if(!_p(r))throw new TypeError("expected well-\
formed Unicode string");return r.normalize("NFKD")}function zx(r){let e=Wx(r),t=e.split(" ");if(![12,15,18,21,24].includes(t.length))throw new Error("Invalid mnemonic");return{nfkd:e,words:t}}function Cp(r){
if(Uo(r),![16,20,24,28,32].includes(r.length))throw new RangeError("invalid entropy length")}var Bp=r=>{let e=8-r.length/4;return Ip(r)[0]>>e<<e};function Np(r){if(!Array.isArray(r)||r.length!==2048||typeof r[0]!="string")throw new TypeError("Wordlist: expected array of 2048 strings");r.forEach(
e=>{if(typeof e!="string")throw new TypeError("wordlist: non-string element: "+e);if(!_p(e))throw new TypeError("wordlist: expected well-formed Unicode string")})}function Vx(r,e){Np(e);let t=new Uint8Array(
r.length+1);t.set(r),t[r.length]=Bp(r);let n=[],s=0,o=0;for(let i of t)s=s<<8|i,o+=8,o>=11&&(o-=11,n.push(e[s>>>o&2047]),s&=(1<<o)-1);return n}function Gx(r,e){Np(e);let t=r.length/3*4,n=new Uint8Array(
t+1),s=0,o=0,i=0;for(let c of r){let f=e.indexOf(c);if(f===-1)throw new Error("Unknown word: "+c);for(s=s<<11|f,o+=11;o>=8;)o-=8,n[i++]=s>>>o&255;s&=(1<<o)-1}o>0&&(n[i]=s<<8-o);let a=n.subarray(0,t);if(n[t]!==
Bp(a))throw new Error("Invalid checksum");return Uint8Array.from(a)}function pu(r,e){let{words:t}=zx(r),n=Gx(t,e);return Cp(n),n}function Hp(r,e){return Cp(r),Vx(r,e).join($x(e)?"\u3000":" ")}function Pp(r,e){
try{pu(r,e)}catch{return!1}return!0}var Do=Object.freeze(`abandon
ability
able
about
above
absent
absorb
abstract
absurd
abuse
access
accident
account
accuse
achieve
acid
acoustic
acquire
across
act
action
actor
actress
actual
adapt
add
addict
address
adjust
admit
adult
advance
advice
aerobic
affair
afford
afraid
again
age
agent
agree
ahead
aim
air
airport
aisle
alarm
album
alcohol
alert
alien
all
alley
allow
almost
alone
alpha
already
also
alter
always
amateur
amazing
among
amount
amused
analyst
anchor
ancient
anger
angle
angry
animal
ankle
announce
annual
another
answer
antenna
antique
anxiety
any
apart
apology
appear
apple
approve
april
arch
arctic
area
arena
argue
arm
armed
armor
army
around
arrange
arrest
arrive
arrow
art
artefact
artist
artwork
ask
aspect
assault
asset
assist
assume
asthma
athlete
atom
attack
attend
attitude
attract
auction
audit
august
aunt
author
auto
autumn
average
avocado
avoid
awake
aware
away
awesome
awful
awkward
axis
baby
bachelor
bacon
badge
bag
balance
balcony
ball
bamboo
banana
banner
bar
barely
bargain
barrel
base
basic
basket
battle
beach
bean
beauty
because
become
beef
before
begin
behave
behind
believe
below
belt
bench
benefit
best
betray
better
between
beyond
bicycle
bid
bike
bind
biology
bird
birth
bitter
black
blade
blame
blanket
blast
bleak
bless
blind
blood
blossom
blouse
blue
blur
blush
board
boat
body
boil
bomb
bone
bonus
book
boost
border
boring
borrow
boss
bottom
bounce
box
boy
bracket
brain
brand
brass
brave
bread
breeze
brick
bridge
brief
bright
bring
brisk
broccoli
broken
bronze
broom
brother
brown
brush
bubble
buddy
budget
buffalo
build
bulb
bulk
bullet
bundle
bunker
burden
burger
burst
bus
business
busy
butter
buyer
buzz
cabbage
cabin
cable
cactus
cage
cake
call
calm
camera
camp
can
canal
cancel
candy
cannon
canoe
canvas
canyon
capable
capital
captain
car
carbon
card
cargo
carpet
carry
cart
case
cash
casino
castle
casual
cat
catalog
catch
category
cattle
caught
cause
caution
cave
ceiling
celery
cement
census
century
cereal
certain
chair
chalk
champion
change
chaos
chapter
charge
chase
chat
cheap
check
cheese
chef
cherry
chest
chicken
chief
child
chimney
choice
choose
chronic
chuckle
chunk
churn
cigar
cinnamon
circle
citizen
city
civil
claim
clap
clarify
claw
clay
clean
clerk
clever
click
client
cliff
climb
clinic
clip
clock
clog
close
cloth
cloud
clown
club
clump
cluster
clutch
coach
coast
coconut
code
coffee
coil
coin
collect
color
column
combine
come
comfort
comic
common
company
concert
conduct
confirm
congress
connect
consider
control
convince
cook
cool
copper
copy
coral
core
corn
correct
cost
cotton
couch
country
couple
course
cousin
cover
coyote
crack
cradle
craft
cram
crane
crash
crater
crawl
crazy
cream
credit
creek
crew
cricket
crime
crisp
critic
crop
cross
crouch
crowd
crucial
cruel
cruise
crumble
crunch
crush
cry
crystal
cube
culture
cup
cupboard
curious
current
curtain
curve
cushion
custom
cute
cycle
dad
damage
damp
dance
danger
daring
dash
daughter
dawn
day
deal
debate
debris
decade
december
decide
decline
decorate
decrease
deer
defense
define
defy
degree
delay
deliver
demand
demise
denial
dentist
deny
depart
depend
deposit
depth
deputy
derive
describe
desert
design
desk
despair
destroy
detail
detect
develop
device
devote
diagram
dial
diamond
diary
dice
diesel
diet
differ
digital
dignity
dilemma
dinner
dinosaur
direct
dirt
disagree
discover
disease
dish
dismiss
disorder
display
distance
divert
divide
divorce
dizzy
doctor
document
dog
doll
dolphin
domain
donate
donkey
donor
door
dose
double
dove
draft
dragon
drama
drastic
draw
dream
dress
drift
drill
drink
drip
drive
drop
drum
dry
duck
dumb
dune
during
dust
dutch
duty
dwarf
dynamic
eager
eagle
early
earn
earth
easily
east
easy
echo
ecology
economy
edge
edit
educate
effort
egg
eight
either
elbow
elder
electric
elegant
element
elephant
elevator
elite
else
embark
embody
embrace
emerge
emotion
employ
empower
empty
enable
enact
end
endless
endorse
enemy
energy
enforce
engage
engine
enhance
enjoy
enlist
enough
enrich
enroll
ensure
enter
entire
entry
envelope
episode
equal
equip
era
erase
erode
erosion
error
erupt
escape
essay
essence
estate
eternal
ethics
evidence
evil
evoke
evolve
exact
example
excess
exchange
excite
exclude
excuse
execute
exercise
exhaust
exhibit
exile
exist
exit
exotic
expand
expect
expire
explain
expose
express
extend
extra
eye
eyebrow
fabric
face
faculty
fade
faint
faith
fall
false
fame
family
famous
fan
fancy
fantasy
farm
fashion
fat
fatal
father
fatigue
fault
favorite
feature
february
federal
fee
feed
feel
female
fence
festival
fetch
fever
few
fiber
fiction
field
figure
file
film
filter
final
find
fine
finger
finish
fire
firm
first
fiscal
fish
fit
fitness
fix
flag
flame
flash
flat
flavor
flee
flight
flip
float
flock
floor
flower
fluid
flush
fly
foam
focus
fog
foil
fold
follow
food
foot
force
forest
forget
fork
fortune
forum
forward
fossil
foster
found
fox
fragile
frame
frequent
fresh
friend
fringe
frog
front
frost
frown
frozen
fruit
fuel
fun
funny
furnace
fury
future
gadget
gain
galaxy
gallery
game
gap
garage
garbage
garden
garlic
garment
gas
gasp
gate
gather
gauge
gaze
general
genius
genre
gentle
genuine
gesture
ghost
giant
gift
giggle
ginger
giraffe
girl
give
glad
glance
glare
glass
glide
glimpse
globe
gloom
glory
glove
glow
glue
goat
goddess
gold
good
goose
gorilla
gospel
gossip
govern
gown
grab
grace
grain
grant
grape
grass
gravity
great
green
grid
grief
grit
grocery
group
grow
grunt
guard
guess
guide
guilt
guitar
gun
gym
habit
hair
half
hammer
hamster
hand
happy
harbor
hard
harsh
harvest
hat
have
hawk
hazard
head
health
heart
heavy
hedgehog
height
hello
helmet
help
hen
hero
hidden
high
hill
hint
hip
hire
history
hobby
hockey
hold
hole
holiday
hollow
home
honey
hood
hope
horn
horror
horse
hospital
host
hotel
hour
hover
hub
huge
human
humble
humor
hundred
hungry
hunt
hurdle
hurry
hurt
husband
hybrid
ice
icon
idea
identify
idle
ignore
ill
illegal
illness
image
imitate
immense
immune
impact
impose
improve
impulse
inch
include
income
increase
index
indicate
indoor
industry
infant
inflict
inform
inhale
inherit
initial
inject
injury
inmate
inner
innocent
input
inquiry
insane
insect
inside
inspire
install
intact
interest
into
invest
invite
involve
iron
island
isolate
issue
item
ivory
jacket
jaguar
jar
jazz
jealous
jeans
jelly
jewel
job
join
joke
journey
joy
judge
juice
jump
jungle
junior
junk
just
kangaroo
keen
keep
ketchup
key
kick
kid
kidney
kind
kingdom
kiss
kit
kitchen
kite
kitten
kiwi
knee
knife
knock
know
lab
label
labor
ladder
lady
lake
lamp
language
laptop
large
later
latin
laugh
laundry
lava
law
lawn
lawsuit
layer
lazy
leader
leaf
learn
leave
lecture
left
leg
legal
legend
leisure
lemon
lend
length
lens
leopard
lesson
letter
level
liar
liberty
library
license
life
lift
light
like
limb
limit
link
lion
liquid
list
little
live
lizard
load
loan
lobster
local
lock
logic
lonely
long
loop
lottery
loud
lounge
love
loyal
lucky
luggage
lumber
lunar
lunch
luxury
lyrics
machine
mad
magic
magnet
maid
mail
main
major
make
mammal
man
manage
mandate
mango
mansion
manual
maple
marble
march
margin
marine
market
marriage
mask
mass
master
match
material
math
matrix
matter
maximum
maze
meadow
mean
measure
meat
mechanic
medal
media
melody
melt
member
memory
mention
menu
mercy
merge
merit
merry
mesh
message
metal
method
middle
midnight
milk
million
mimic
mind
minimum
minor
minute
miracle
mirror
misery
miss
mistake
mix
mixed
mixture
mobile
model
modify
mom
moment
monitor
monkey
monster
month
moon
moral
more
morning
mosquito
mother
motion
motor
mountain
mouse
move
movie
much
muffin
mule
multiply
muscle
museum
mushroom
music
must
mutual
myself
mystery
myth
naive
name
napkin
narrow
nasty
nation
nature
near
neck
need
negative
neglect
neither
nephew
nerve
nest
net
network
neutral
never
news
next
nice
night
noble
noise
nominee
noodle
normal
north
nose
notable
note
nothing
notice
novel
now
nuclear
number
nurse
nut
oak
obey
object
oblige
obscure
observe
obtain
obvious
occur
ocean
october
odor
off
offer
office
often
oil
okay
old
olive
olympic
omit
once
one
onion
online
only
open
opera
opinion
oppose
option
orange
orbit
orchard
order
ordinary
organ
orient
original
orphan
ostrich
other
outdoor
outer
output
outside
oval
oven
over
own
owner
oxygen
oyster
ozone
pact
paddle
page
pair
palace
palm
panda
panel
panic
panther
paper
parade
parent
park
parrot
party
pass
patch
path
patient
patrol
pattern
pause
pave
payment
peace
peanut
pear
peasant
pelican
pen
penalty
pencil
people
pepper
perfect
permit
person
pet
phone
photo
phrase
physical
piano
picnic
picture
piece
pig
pigeon
pill
pilot
pink
pioneer
pipe
pistol
pitch
pizza
place
planet
plastic
plate
play
please
pledge
pluck
plug
plunge
poem
poet
point
polar
pole
police
pond
pony
pool
popular
portion
position
possible
post
potato
pottery
poverty
powder
power
practice
praise
predict
prefer
prepare
present
pretty
prevent
price
pride
primary
print
priority
prison
private
prize
problem
process
produce
profit
program
project
promote
proof
property
prosper
protect
proud
provide
public
pudding
pull
pulp
pulse
pumpkin
punch
pupil
puppy
purchase
purity
purpose
purse
push
put
puzzle
pyramid
quality
quantum
quarter
question
quick
quit
quiz
quote
rabbit
raccoon
race
rack
radar
radio
rail
rain
raise
rally
ramp
ranch
random
range
rapid
rare
rate
rather
raven
raw
razor
ready
real
reason
rebel
rebuild
recall
receive
recipe
record
recycle
reduce
reflect
reform
refuse
region
regret
regular
reject
relax
release
relief
rely
remain
remember
remind
remove
render
renew
rent
reopen
repair
repeat
replace
report
require
rescue
resemble
resist
resource
response
result
retire
retreat
return
reunion
reveal
review
reward
rhythm
rib
ribbon
rice
rich
ride
ridge
rifle
right
rigid
ring
riot
ripple
risk
ritual
rival
river
road
roast
robot
robust
rocket
romance
roof
rookie
room
rose
rotate
rough
round
route
royal
rubber
rude
rug
rule
run
runway
rural
sad
saddle
sadness
safe
sail
salad
salmon
salon
salt
salute
same
sample
sand
satisfy
satoshi
sauce
sausage
save
say
scale
scan
scare
scatter
scene
scheme
school
science
scissors
scorpion
scout
scrap
screen
script
scrub
sea
search
season
seat
second
secret
section
security
seed
seek
segment
select
sell
seminar
senior
sense
sentence
series
service
session
settle
setup
seven
shadow
shaft
shallow
share
shed
shell
sheriff
shield
shift
shine
ship
shiver
shock
shoe
shoot
shop
short
shoulder
shove
shrimp
shrug
shuffle
shy
sibling
sick
side
siege
sight
sign
silent
silk
silly
silver
similar
simple
since
sing
siren
sister
situate
six
size
skate
sketch
ski
skill
skin
skirt
skull
slab
slam
sleep
slender
slice
slide
slight
slim
slogan
slot
slow
slush
small
smart
smile
smoke
smooth
snack
snake
snap
sniff
snow
soap
soccer
social
sock
soda
soft
solar
soldier
solid
solution
solve
someone
song
soon
sorry
sort
soul
sound
soup
source
south
space
spare
spatial
spawn
speak
special
speed
spell
spend
sphere
spice
spider
spike
spin
spirit
split
spoil
sponsor
spoon
sport
spot
spray
spread
spring
spy
square
squeeze
squirrel
stable
stadium
staff
stage
stairs
stamp
stand
start
state
stay
steak
steel
stem
step
stereo
stick
still
sting
stock
stomach
stone
stool
story
stove
strategy
street
strike
strong
struggle
student
stuff
stumble
style
subject
submit
subway
success
such
sudden
suffer
sugar
suggest
suit
summer
sun
sunny
sunset
super
supply
supreme
sure
surface
surge
surprise
surround
survey
suspect
sustain
swallow
swamp
swap
swarm
swear
sweet
swift
swim
swing
switch
sword
symbol
symptom
syrup
system
table
tackle
tag
tail
talent
talk
tank
tape
target
task
taste
tattoo
taxi
teach
team
tell
ten
tenant
tennis
tent
term
test
text
thank
that
theme
then
theory
there
they
thing
this
thought
three
thrive
throw
thumb
thunder
ticket
tide
tiger
tilt
timber
time
tiny
tip
tired
tissue
title
toast
tobacco
today
toddler
toe
together
toilet
token
tomato
tomorrow
tone
tongue
tonight
tool
tooth
top
topic
topple
torch
tornado
tortoise
toss
total
tourist
toward
tower
town
toy
track
trade
traffic
tragic
train
transfer
trap
trash
travel
tray
treat
tree
trend
trial
tribe
trick
trigger
trim
trip
trophy
trouble
truck
true
truly
trumpet
trust
truth
try
tube
tuition
tumble
tuna
tunnel
turkey
turn
turtle
twelve
twenty
twice
twin
twist
two
type
typical
ugly
umbrella
unable
unaware
uncle
uncover
under
undo
unfair
unfold
unhappy
uniform
unique
unit
universe
unknown
unlock
until
unusual
unveil
update
upgrade
uphold
upon
upper
upset
urban
urge
usage
use
used
useful
useless
usual
utility
vacant
vacuum
vague
valid
valley
valve
van
vanish
vapor
various
vast
vault
vehicle
velvet
vendor
venture
venue
verb
verify
version
very
vessel
veteran
viable
vibrant
vicious
victory
video
view
village
vintage
violin
virtual
virus
visa
visit
visual
vital
vivid
vocal
voice
void
volcano
volume
vote
voyage
wage
wagon
wait
walk
wall
walnut
want
warfare
warm
warrior
wash
wasp
waste
water
wave
way
wealth
weapon
wear
weasel
weather
web
wedding
weekend
weird
welcome
west
wet
whale
what
wheat
wheel
when
where
whip
whisper
wide
width
wife
wild
will
win
window
wine
wing
wink
winner
winter
wire
wisdom
wise
wish
witness
wolf
woman
wonder
wood
wool
word
work
world
worry
worth
wrap
wreck
wrestle
wrist
write
wrong
yard
year
yellow
you
young
youth
zebra
zero
zone
zoo`.split(`
`));var Fo=12,Xx=4,Yx=/\u00ad|\u200c|\u200d|\u2060/g;function La(r){return(r.match(/[a-zA-Z]+/g)??[]).map(e=>e.toLowerCase())}function Up(r){return Do.find(e=>e===r||r.length>=Xx&&e.startsWith(r))}function Zx(r){
return r.split(/[\r\n]/).map(t=>t.slice(t.lastIndexOf(":")+1)).filter(t=>La(t).length>0&&La(t).every(Up)).join(`
`)}var Ps=class extends Error{name="PhraseError"},Sr=class r{#e;constructor(e){this.#e=Xe(e)}static random(e){return new r(Ss(16).map((t,n)=>n<15?t:t&-2|Number(e)))}static parse(e){let t=e.normalize("\
NFKD").replace(Yx,""),n=La(t).length,s=n>Fo?Zx(t):t,o=La(s);if(o.length!==Fo)throw new Ps(`a recovery phrase has ${Fo} words, and this has ${n}`);let i=(s.match(/[0-9]+/g)??[]).map(Number),a=o.flatMap(
(f,l)=>o[i.indexOf(l+1)]??[]),c=(i.length===Fo&&a.length===Fo?a:o).map((f,l)=>{let u=Up(f);if(!u)throw new Ps(`word ${l+1} is not one that a recovery phrase can have; check its spelling`);return u});if(!Pp(
c.join(" "),Do))throw new Ps("a word of the recovery phrase is wrong, or two have changed places");return new r(pu(c.join(" "),Do))}words(){return Hp(Ke(this.#e),Do)}get isAdded(){return Number.parseInt(
this.#e.slice(-1),16)%2===1}recovery(){return new St(v.recoverySeed(this.#e))}signing(e){return new St(v.signingSeed([this.#e,e]))}};var Dp=R({first:S,signing:S,certificate:P(Zt),escrow:P(Al)}),Jx={NeedsPhrase:"this takes your recovery key; give your recovery phrase",OtherPhrase:"that is not this user's recovery phrase; check the w\
ords, and whose they are",NeedsHome:"this phrase was added to an earlier key, which your home keeps; name your home",NoAccount:"that home has no account for this phrase; check the words and the home",
OtherRecovery:"you have a recovery key already; it cannot be changed",Outdated:"your home knows a later key of yours, or another recovery key; restore this device from your phrase",Exhausted:"the key \
has been replaced too often; make a new identity"},Qe=class extends Error{failure;name="KeyError";constructor(e){super(Jx[e]),this.failure=e}};function Ia(r){return Pd(Ke(v.sealingKey(r.exportSeed())),
new Uint8Array(12))}function Fp(r,e,t){return{number:e,bytes:Ia(t).encrypt(se(El,r))}}function jp({bytes:r},e){try{return[Ne(El,Ia(e).decrypt(r))]}catch{return[]}}var cr=class r{phrase;#e;#t;first;public;certificate;constructor(e,t){
this.phrase=t,this.#e=e,this.first=new St(e.first),this.#t=e.signing===e.first?this.first:new St(e.signing),this.public=this.first.public,this.certificate=e.certificate}static generate(){return r.restore(
Sr.random(!1),null)}static import(e){let t=e.trim(),n=t.length===64;return new r(n?{first:t,signing:t,certificate:null,escrow:null}:Ne(Dp,Ke(t)),null)}static restore(e,t){let n=e.recovery(),s=t?.notes.
flatMap(a=>jp(a,n)).find(a=>a.kind==="First"),o=e.isAdded?s&&new St(s.value):e.signing(0);if(!o)throw new Qe(t?"NoAccount":"NeedsHome");let i=r.of(o,e,t?.certificate.number??0);if(t&&t.certificate.signature!==
i.certificate?.signature)throw new Qe("NoAccount");return i}static of(e,t,n){let[s,o,i]=[e.public,t.recovery(),n===0?e:t.signing(n)],a={recovery:o.public,appointment:e.sign(v.appointment([s,o.public])),
number:n,key:i.public,signature:o.sign(v.certificate({user:s,number:n,key:i.public}))},c=t.isAdded?Fp({kind:"First",value:e.exportSeed()},null,o):null;return new r({first:e.exportSeed(),signing:i.exportSeed(),
certificate:a,escrow:c},t)}export(){return Xe(se(Dp,this.#e))}withRecovery(){if(this.certificate)throw new Qe("OtherRecovery");return r.of(this.first,Sr.random(!0),0)}unlocked(e){if(e.recovery().public!==
this.certificate?.recovery)throw new Qe("OtherPhrase");return new r(this.#e,e)}replacement(e){if(!this.phrase)throw new Qe("NeedsPhrase");let t=Math.max(e,this.keys.number)+1;if(t>=2**32)throw new Qe(
"Exhausted");return r.of(this.first,this.phrase,t)}get keys(){let{certificate:e}=this;return{recovery:e&&v.appointment([this.public,e.recovery]).slice(0,32),number:e?.number??0}}get credential(){return this.
certificate?.number?this.certificate:null}signerOf({kind:e},t){if(this.credential)return{kind:"Certified",value:this.credential};let n=t&&(e==="Create"||e==="Join")&&this.keys.recovery;return n?{kind:"\
Appointing",value:n}:{kind:"First"}}sign(e){return this.#t.sign(e)}signed(e,t){return this.#t.signed(e,t)}vault(e){let{certificate:t,escrow:n}=this.#e;if(!t)return null;let s=e.map(o=>Fp(o,t.number,this.#t));
return{user:this.public,certificate:t,notes:n?[n,...s]:s,groups:[],markers:null}}sealMarkers(e){return Ia(this.#t).encrypt(bp(e))}openMarkers(e){try{return vp(Ia(this.#t).decrypt(e))}catch{return[]}}open(e){
return e.notes.flatMap(t=>{let n=t.number===0?this.first:t.number&&this.phrase?.signing(t.number);return n?jp(t,n):[]})}};var O={vaultNotes:1024,noteBytes:512,frameBytes:48<<20,deadlineS:300,bodyBytes:61440,format1BodyBytes:32768,labelBytes:64,streamNameBytes:200,valueBytes:1024,keys:128,keysBytes:8192,purgeRanges:256,missingRanges:2048,
purgePositions:1024,slowS:86400,entries:256,offers:256,pageOthers:64,namedUsers:1024,pagesWeight:2<<20,slots:4096,ownSlots:1024,records:1024,overruledBytes:16384,leftOrders:1024,handedRecords:32,mandateHeads:4096,
mandateStatements:64,mandateHomes:4,hints:8,addresses:8,addressBytes:255,pasteBytes:65536,firstStatusMs:150,statusPeriodMs:1e3,idleStatusPeriodMs:3e4,idleStatusRepeatMs:6e3};function Je(r,e){return r.
length<=e&&wr(r).length<=e}function Us(r,e=Os){let t=e===yr?O.format1BodyBytes:O.bodyBytes;switch(r.kind){case"Message":return Je(r.content_type,O.labelBytes)&&r.body.length<=t;case"Create":return Je(
r.name,O.streamNameBytes)&&Je(r.profile.name,O.labelBytes);case"Join":return Je(r.profile.name,O.labelBytes);case"SetProfile":return Je(r.value.name,O.labelBytes);case"SetName":return Je(r.value,O.labelBytes);case"\
Set":return Qx(r.value);case"Purge":return r.ranges.length<=O.purgeRanges;case"Missing":return r.ranges.length<=O.missingRanges;default:return!0}}function Qx(r){switch(r.kind){case"Name":return Je(r.value,
O.streamNameBytes);case"Topic":return Je(r.value,O.valueBytes);case"Rule":return r.value.kind!=="SlowS"||r.value.value<=O.slowS;case"Key":return Je(r.name,O.labelBytes)&&(r.value?.length??0)<=O.valueBytes;default:
return!0}}function qp(r){let e=[...r].reduce((t,[n,s])=>t+wr(n).length+s.length,0);return r.size<=O.keys&&e<=O.keysBytes}var eb=r=>Object.freeze(r());function tb(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}function rb(r){if(!tb(
r))throw new TypeError("Uint8Array expected")}function nb(r,e){if(typeof e!="string")throw new TypeError(`${r}: string expected`);return!0}function sb(r,e="number"){if(typeof r!="number")throw new TypeError(`${e}: expected number, got ${typeof r}`);
if(!Number.isSafeInteger(r))throw new RangeError(`${e}: expected safe integer, got ${r}`)}function ob(...r){let e=o=>o,t=(o,i)=>a=>o(i(a)),n=r.map(o=>o.encode).reduceRight(t,e),s=r.map(o=>o.decode).reduce(t,e);return{encode:n,decode:s}}function ib(...r){return ob(...r)}var ab=(()=>{let r=[];for(let e=0;e<40;e++)r.push(2**e);return r})();var Kp=(()=>{try{let r=new TextDecoder;return r.decode(Uint8Array.of(65,48,43,127))==="A0+\x7F"?r:void 0}catch{return}})(),mu=8192;function cb(r){let e=r.length;if(Kp!==void 0&&e>=12)return Kp.decode(
r);if(e<=mu)return String.fromCharCode.apply(null,r);let t="";for(let n=0;n<e;n+=mu)t+=String.fromCharCode.apply(null,r.subarray(n,n+mu));return t}function fb(r){if(sb(r),r<=0||r>8)throw new RangeError(
"radix2: bits should be in (0..8]");let e=ab[r]-1;return{encode:t=>{rb(t);let n=t.length,s=new Uint8Array(Math.ceil(n*8/r)),o=0,i=0,a=0;for(let c=0;c<n;)for(c+2<n?(o=o<<24|t[c]<<16|t[c+1]<<8|t[c+2],i+=
24,c+=3):(o=(o<<8|t[c])&65535,i+=8,c++);i-=r,s[a++]=o>>i&e,!(i<r););return i>0&&(s[a]=o<<r-i&e),s},decode:t=>{let n=t.length,s=new Uint8Array(Math.floor(n*r/8)),o=0,i=0,a=0;for(let c=0;c<n;c++)for(o=(o<<
r|t[c])&65535,i+=r;i>=8;i-=8)s[a++]=o>>i-8&255;if(o=o<<8-i&255,i>=r)throw new Error("Excess padding");if(o>0)throw new Error(`Non-zero padding: ${o}`);return s}}}function lb(r,e){let t=r.length;if(t>128)
throw new Error("alphabet: max 128 letters");let n=new Uint8Array(t),s=new Int8Array(128).fill(-1);for(let o=0;o<t;o++){let i=r.charCodeAt(o);if(r.codePointAt(o)!==i||i>127)throw new Error("alphabet: \
single-char ASCII letters only");n[o]=i,s[i]=o}if(e!==void 0)for(let o of Object.keys(e)){let i=o.charCodeAt(0),a=s[e[o].charCodeAt(0)];if(o.length!==1||i>127||a===void 0||a===-1)throw new Error(`alph\
abet: invalid alias ${o}`);s[i]=a}return{encode:o=>{let i=new Uint8Array(o.length);for(let a=0;a<o.length;a++){let c=o[a],f=n[c];if(f===void 0)throw new Error(`alphabet.encode: invalid digit ${c}`);i[a]=
f}return cb(i)},decode:o=>{nb("decode",o);let i=o.length,a=new Uint8Array(i);for(let c=0;c<i;c++){let f=o.charCodeAt(c),l=f<128?s[f]:-1;if(l===-1)throw new Error(`Unknown letter "${o[c]}". Allowed: ${r}`);
a[c]=l}return a}}}var Ds=eb(()=>ib(fb(6),lb("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_")));var ub=R({group:S,tenure:I,hints:T(Ye),invites:T(le(S,S))}),$p=le(pt,ub),hb=[1,2,3],_a="guildhall:",Wp=4,db={Scheme:`this is not an invite: an invite starts with "${_a}"`,Damaged:"this invite is cut s\
hort or mistyped: copy it again",Version:"this invite is for another version of Guildhall",TooLarge:"this invite is beyond the limits of one"},qr=class extends Error{failure;name="LinkError";constructor(e){
super(db[e]),this.failure=e}};function zp(r){return Ds.encode(Pt(r,Ke(v.link(r)).subarray(0,Wp)))}function Ca(r){let{last:e,web:t=null}=r,n=e?[se(S,e),...t===null?[]:[se(xe,t)]]:[];return _a+zp(Pt(se(
$p,[1+n.length,r]),...n))}function wn(r){if(!Je(r,O.pasteBytes))throw new qr("TooLarge");let e=r.split(new RegExp(_a,"i"));if(e.length<2)throw new qr("Scheme");for(let t of e.slice(1).reverse()){let n=pb(
t);if(n)return n}throw new qr("Damaged")}function pb(r){let e=r.replace(/[^\w-]/g,""),n=Ds.decode(e.padEnd(4*Math.ceil(e.length/4),"A")).subarray(0,Math.floor(e.length*6/8)),s=n.subarray(0,-Wp);if(s.length>
0&&!hb.includes(s[0]??0)&&zp(s)===e)throw new qr("Version");let o=mb(n);if(!o||!(_a+e).startsWith(Ca(o)))return null;if(o.hints.length>O.hints||!o.hints.every(fr)||o.invites.length>O.entries)throw new qr(
"TooLarge");if(!Je(o.web??"",O.addressBytes))throw new qr("TooLarge");return o}function mb(r){try{let e=new Yt(r),[t,n]=$p.read(e);return{...n,last:t===1?null:S.read(e),web:t<3?null:xe.read(e)}}catch{
return null}}function gb(r){let[,e,t]=/^([!-+\--~]+):(\d+)$/.exec(r)??[];return!e||r.length>O.addressBytes||Number(t)>65535?null:{host:e.replace(/^\[(.*)\]$/,"$1"),port:Number(t)}}function fr({addresses:r}){
return r.length>=1&&r.length<=O.addresses&&r.every(gb)}var wb=7168;function Fs(r){return r.kind==="Loss"&&r.value.order===null}function $n(r){return r.kind==="Loss"&&r.value.order?.value.overrules||null}function Kr(r){return r.kind==="Loss"&&r.value.order?.
value.settles||null}function jo({group:r,lastStrong:e},t){return{version:cn,group:r,after:e,server:t,overrules:null,settles:null}}function gu(r,e){let t=r?.settles?.owner_keys.at(-1)??e.provisions.owner_key;
return r?.overrules??{owner:r?.settles?.owner??e.owner,owner_key:t}}function Vp(r,e){if(x(e.kind!=="Genesis","Chain.Link"),e.kind==="Handoff")return yb(r,e);if(e.kind==="Loss")return xb(r,e);if(e.kind===
"Amendment")return bb(r,e);let[{change:t,witness:n},{provisions:s,current:o}]=[e,r],{owner:i}=t.value,a=()=>Et(s.owner_key,v.ownerChange,t)&&It(o.key,v.witness(t),n);return{named:t.value,holds:a,owner:i,
provisions:{...s,owner_key:i}}}function yb({provisions:r,tenures:e,current:t},{succession:n,release:s}){let{order:o,key:i}=n.value,{server:a,tenure:c}=o.value;x(c===e.length,"Chain.Link");let f=()=>Et(
r.owner_key,v.order,o)&&Et(a,v.succession,n)&&It(t.key,v.release(n),s),l=r.standby===a?null:r.standby,u={server:a,key:i,loss:t.loss,copied:null};return{named:o.value,holds:f,begins:u,provisions:{...r,
standby:l}}}function xb(r,e){let{group:t,last:n,provisions:s,tenures:o,current:i}=r,{tenure:a,server:c,key:f,number:l,copied:u,order:h,entrustment:d}=e.value,[{owner:p,owner_key:g},{overrules:m,settles:y}]=[
gu(h?.value,r),{...h?.value}],w=l>i.loss&&l<=r.records.length+wb;if(x(a===o.length&&w&&!(m&&y),"Chain.Link"),h){let U=v.lossOrder(jo(r,c)),L=d!==null||s.standby===c||o.some(J=>J.server===c);x(L&&v.lossOrder(
{...h.value,overrules:null,settles:null})===U,"Chain.Link")}else x(s.has_standing_order&&!s.standby&&i.server===c,"Chain.Link");let k={version:cn,group:t,previous:n,tenure:a,server:c},b=()=>Et(c,v.loss,
e)&&(!h||Et(g,v.lossOrder,h))&&(d===null||It(i.key,v.entrustment(k),d)),E={server:c,key:f,loss:l,copied:u},M=s.has_standing_order&&(m?.has_standing_order??y?.keeps_standing_order??!0);return{named:e.value,
holds:b,begins:E,owner:p,provisions:{owner_key:g,has_standing_order:M,standby:null}}}function bb({provisions:r,current:e},{amendment:t,consent:n,witness:s}){let{change:o}=t.value,i=o.kind==="Standby"?
o.value:null;x(i===null==(n===null),"Chain.Link");let a=()=>Et(r.owner_key,v.amendment,t)&&It(e.key,v.amendmentWitness([t,n]),s)&&(i===null||n===null||It(i,v.consent(t),n)),c={StandingOrder:"has_stand\
ing_order",Standby:"standby",OwnerKey:"owner_key"}[o.kind];return{named:t.value,holds:a,provisions:{...r,[c]:o.value}}}function $r(r){return r.flatMap(e=>e.kind==="Genesis"?v.charter(e.charter.value):e.kind==="Handoff"?v.order(e.succession.value.order.value):e.kind==="Owner"?v.ownerChange(e.change.value):e.kind==="Ame\
ndment"?v.amendment(e.amendment.value):e.value.order?v.lossOrder(e.value.order.value):[])}function Ba(r){if(r.kind==="Genesis")return[r.charter.value.owner];if(r.kind==="Owner")return[r.change.value.owner];
let e=r.kind==="Amendment"?r.amendment.value.change:null,t=e?.kind==="OwnerKey"?e.value:$n(r)?.owner_key;return t?[t]:Kr(r)?.owner_keys??[]}function Gp(r){return r.records.flatMap(Ba).filter((e,t,n)=>e!==
n[t-1])}function Na(r,e){let[t,n]=[Gp(r),Gp(e)];return n.every((s,o)=>s===t[o])?t.slice(n.length):null}function Wr(r,e){let t=r.partsFrom(e),n=t!==null&&[r,e].some(o=>o.records[t]?.kind==="Loss"),s=$r(
e.records).at(-1);return r.provisions.owner_key===e.provisions.owner_key||n&&Na(r,e)!==null||$r(r.records).some(o=>o===s)}function wu(r,e){let[t,n]=[r.contest(e),r.partsFrom(e)];if(t!=="Undecided"||n===
null)return t==="Longer"||t==="Wins";let s=Xp(e,n)>Xp(r,n);return r.provisions.owner_key===e.provisions.owner_key?s:Wr(e,r)||s&&!Wr(r,e)&&!Zp(r,n)}function Yp(r,e){return r.contest(e)==="Undecided"&&(wu(
r,e)||Wr(r,e))}function Zp(r,e){let t;return r.records.some((n,s)=>(t=Ba(n).at(-1)??t,s>=e&&Kr(n)!==null&&t===r.provisions.owner_key))}function Xp(r,e){let t=r.records.slice(e).filter(c=>!Fs(c)),n=t.findLast(
c=>c.kind==="Loss")?.value.number??0,s=t.flatMap(c=>c.kind==="Loss"?v.record(c):$r([c])),o=r.tenures.findLastIndex(({record:c})=>r.hashes.indexOf(c)<e),i=new Set(r.tenures.slice(o).map(({server:c})=>c)).
size>1;return[...[Number(Zp(r,e)),n,Number(i),s.length].map(c=>`${c}`.padStart(10,"0")),...s].join()}var Jp=4;function Qp(r,e){let t=e.flatMap(o=>{let i=r.partsFrom(o),a=Wr(o,r)&&!Wr(r,o)&&Na(o,r)||[];return i===null?[]:{rival:o,fork:i,keys:a}}),[n]=t.sort((o,i)=>i.keys.length-o.keys.length),s=n?.keys.
length?n.rival:r;return{left:vb(r,t),carried:kb(r,t,s),owner:s.owner,owner_keys:n?.keys??[],keeps_standing_order:t.every(({rival:o})=>!Wr(s,o)||o.provisions.has_standing_order)}}function vb(r,e){let t=e.
flatMap(({rival:s,fork:o})=>{let i=s.records.slice(o);return[...[...$r(i).reverse(),...yu(i).flatMap(a=>a.left)].entries()]});return[...new Set(t.sort(([s],[o])=>s-o).map(([,s])=>s))].slice(0,Math.ceil(
nm(r)/Jp))}function kb(r,e,t){let n=Math.floor(Pa(r)/Jp);return e.flatMap(({rival:s,fork:o})=>{let i=s.records.findLastIndex(c=>Ba(c).length>0);if(i<o||s.provisions.owner_key!==t.provisions.owner_key)
return[];let a=se(T(gt),s.records.slice(o,i+1));return a.length>n&&s.last!==t.last?[]:(n-=a.length,{shared:o,records:a})})}function em(r,{left:e,carried:t,owner:n,owner_keys:s},o){if(e.length>nm(r)||sm(
t)>Pa(r))return!1;let[i,a]=[t.map(o),s.at(-1)??r.provisions.owner_key];if(!i.every(f=>f?.provisions.owner_key===a))return!1;if(s.length===0)return n===r.owner;let[c]=i;return c?.owner===n&&Wr(c,r)&&`${Na(
c,r)}`==`${s}`}function tm(r,e,t){let n=$r(e.records).at(-1);return!!n&&r.left.includes(n)&&(rm(r,n)||Wr(t(),e))}function rm({carried:r},e){let t=r.flatMap(Ha);return $r(t).includes(e)||yu(t).some(n=>rm(
n,e))}function Ha(r){return Ne(T(gt),r.records)}function Pa({records:r}){let e=r.flatMap(t=>$n(t)??Kr(t)?.carried??[]);return O.overruledBytes-sm(e)}function nm({records:r}){return O.leftOrders-yu(r).
reduce((e,t)=>e+t.left.length,0)}function sm(r){return r.reduce((e,t)=>e+t.records.length,0)}function yu(r){return r.flatMap(e=>Kr(e)??[])}function om(r){return r}var xu=2,Er=class r{group;records;owner;provisions;tenures;current;hashes;constructor(e,t,n,s,o,i,a){this.group=e,this.records=t,this.owner=n,this.provisions=s,this.tenures=o,this.current=i,this.hashes=
a}static verify(e,t){x(t.length<=O.records,"Chain.TooLong");let[n,...s]=t;x(n?.kind==="Genesis"&&v.record(n)===e,"Chain.Genesis");let{charter:o,key:i,signature:a}=n,{version:c,owner:f,server:l}=o.value,
u={owner_key:f,has_standing_order:c===xu,standby:null};x(c===cn||u.has_standing_order,"Chain.Version");let h={number:0,server:l,key:i,owner:f,record:e,loss:0,copied:null};return new r(e,[n],f,u,[h],h,
[e]).extend(s,[()=>Et(f,v.charter,o)&&It(l,v.founding([o,i]),a)])}static merge(e,t,{skipped:n,records:s}){return x(n<=(t?.records.length??0),"Chain.Link"),t?(x(n+s.length<=O.records,"Chain.TooLong"),x(
t.fork({skipped:n,records:s})===null,"Chain.Conflict"),t.extend(s.slice(t.records.length-n),[])):r.verify(e,s)}get last(){return this.hashes.at(-1)??this.group}has(e){return this.hashes.includes(e)}continues(e){
return this.tenures.findLast(t=>t.record===e)?.loss===this.current.loss}get epoch(){let e=this.tenures.find(({loss:t})=>t===this.current.loss)??this.current;return Number.parseInt(e.record.slice(0,8),
16)}followedBy(e){try{return r.merge(this.group,this,{skipped:this.records.length,records:e})}catch(t){if(t instanceof Te)return null;throw t}}rival(e){let t=this.fork(e);if(!t)return null;let n=e.records.
slice(t-e.skipped),[s,o]=[this.records[t],n[0]],i=this.upTo(t),a=i.followedBy(n);if(!a||!s||!o)return null;if(s.kind==="Loss"||o.kind==="Loss")return{chain:a,signer:i.current,evidence:null};let c=se(un,
{kind:"Branches",group:this.group,records:i.records,first:s,second:o});return{chain:a,signer:i.current,evidence:c}}contest(e){let t=this.partsFrom(e);if(t===null)return e.records.length>this.records.length?
"Longer":"Known";let[n,s]=[this,e].map(i=>i.records.slice(t).every(Fs));if(!n&&e.overrules(this,t))return"Wins";if(!n)return s||this.overrules(e,t)?"Loses":"Undecided";let o=e.current.loss-this.current.
loss;return!s||o>0||o===0&&e.last>this.last?"Wins":"Loses"}partsFrom(e){let t=this.hashes.findIndex((n,s)=>n!==(e.hashes[s]??n));return t<0?null:t}get lastStrong(){return this.hashes[this.records.map(
Fs).lastIndexOf(!1)]??this.group}overrules(e,t){let{lastStrong:n}=e,s=(o,i)=>{let a=i>=t&&Kr(o);return a&&tm(a,e,()=>this.upTo(i+1))};return im(this.records.slice(t)).some(o=>v.record(o)===n)||this.records.
some(s)}admitsOverruling(e){let t=e.records.length<=Pa(this)?this.carriedRival(e):null;return t?.owner===e.owner&&t.provisions.owner_key===e.owner_key&&t.provisions.has_standing_order===e.has_standing_order&&
(this.records.slice(e.shared).every(Fs)||this.provisions.owner_key===e.owner_key)}carriedRival(e){try{let[t,n]=[e.shared,Ha(e)];return t>0&&this.fork({skipped:t,records:n})===t?this.upTo(t).followedBy(
n):null}catch(t){if(t instanceof Te)return null;throw t}}fork({skipped:e,records:t}){let n=this.hashes.slice(e,e+t.length),s=t.slice(0,n.length).findIndex((o,i)=>v.record(o)!==n[i]);return s<0?null:e+
s}upTo(e){let t=r.verify(this.group,this.records.slice(0,1));return this.records.slice(1,e).reduce((n,s)=>n.link(s,[]),t)}extend(e,t){let n=e.reduce((s,o)=>{let i=$n(o);x(!i||s.admitsOverruling(i),"Ch\
ain.Link");let a=Kr(o);return x(!a||em(s,a,c=>s.carriedRival(c)),"Chain.Link"),s.link(o,t)},this);return x(t.every(s=>s()),"Chain.Signature"),n}link(e,t){let{named:n,holds:s,begins:o,owner:i=this.owner,
provisions:a}=Vp(this,e);x(n.group===this.group&&n.previous===this.last,"Chain.Link"),x(n.version===cn,"Chain.Version"),t.push(s);let c=v.record(e),f=o?{...o,number:this.tenures.length,owner:i,record:c}:
this.current,l=o?[...this.tenures,f]:this.tenures,[u,h]=[[...this.records,e],[...this.hashes,c]];return new r(this.group,u,i,a,l,f,h)}};function im(r){return r.flatMap(t=>$n(t)??[]).map(Ha).flatMap(t=>[
...t,...im(t)])}function Ua(r){let{hint:e,name:t,web:n}=r.value;return fr(e)&&Je(t,O.labelBytes)&&Je(n??"",O.addressBytes)&&Et(e.server,v.card,r)?r:null}var ne=class extends AggregateError{name="Unreachable";constructor(e){super(e,`no server gave a true answer: ${e.map(t=>t.message).join("; ")||"no address to call"}`)}},ze=class extends Error{wasHeard;constructor(e,t,n=!0){
super(`${e}: ${t instanceof Error?t.message:t}`,{cause:t}),this.wasHeard=n}},Ar=class extends Error{constructor(){super("its chain is older than the one asked for")}},Sb={ReadOnly:"only moderators can\
 post here",SlowMode:"slow mode is on here, so wait before you post again",NoCircles:"only moderators can make circles in this group",Guarded:"only the owner can set the retention, purge over 1,024 po\
sitions at once, purge over 1,024 a day that are older than 7 days, or remove the owner of a circle that you are in",InvitePaused:"the invite is paused; try again later, or ask a moderator",InviteBusy:"\
the invite has admitted all that it may for now; try again in a minute",NeedsPhrase:"this takes the owner's recovery phrase; restore this device from the phrase, and give it",GroupClosed:"the group's \
owner has closed it; members can still read it, retract what they wrote, and leave"},Y=class extends Error{refusal;name="Refused";constructor(e){super(Sb[e]??`the group's authority refused: ${e}`),this.
refusal=e}},Or=class extends Error{name="NotMember";constructor(){super("you are not a member of this group; to come in, you need an invite to it")}};function Mr(r,e){if(e==="NotMember")return new Or;
let t=new Y(e);return e==="DeadlinePassed"||e==="Unsettled"?new Ot([r],t):t}var He=class extends Error{problem;name="Declined";constructor(e){super(`the server declined: ${e.kind}${e.kind==="BadReques\
t"?` ${JSON.stringify(e.value.slice(0,200))}`:""}`),this.problem=e}},Eb={Group:"blocked this group, which its owner can hand to another server",DeletedGroup:"deleted this group",User:"blocked your key"},
ur=class extends He{block;name="Blocked";constructor(e){super({kind:"Blocked",value:e}),this.block=e;let t=e.reason&&`, and says ${JSON.stringify(e.reason.slice(0,200))}`;this.message=`the server's op\
erator has ${Eb[e.what]}${t}`}};function Ab(r){switch(r.kind){case"Bytes":return`you have written all that you may in this group, and have room in ${r.retry_after_s} s`;case"Length":return`you may wri\
te at most ${r.bytes_max} bytes at once in this group`;case"Circles":return`you own as many circles as you may in this group, which is ${r.most}`;case"Registrations":return`your address has registered\
 too often, and may again in ${r.retry_after_s} s`}}var At=class extends He{quota;name="OverQuota";constructor(e){super({kind:"OverQuota",value:e}),this.quota=e,this.message=Ab(e)}},rr=class extends Error{version;name="\
Incompatible";constructor(e){super(`the server speaks wire version ${e}, and this program version ${mo}; `+(e<mo?"its operator must upgrade it":"upgrade this program, or reload this page")),this.version=
e}},Ob=/^format version (\d{1,3}) is not supported; this release speaks version (?!\1\b)(\d{1,3})(;|$)/;function qs(r){if(r.kind==="Blocked")return new ur(r.value);if(r.kind==="OverQuota")return new At(
r.value);let e=r.kind==="BadRequest"&&Ob.exec(r.value)?.[2];return e?new rr(Number(e)):new He(r)}var nr=class extends Error{name="Full";constructor(){super("the server is full; ask its operator for mo\
re room")}},_t=class extends Error{name="Stopped";constructor(){super("the group is stopped: its authority was restored from a backup or lost two disks, or its chain has a rival branch, so trying agai\
n will not help until it is reopened or settled; ask its operator or its owner")}},Ot=class extends Error{entries;name="OutcomeUnknown";constructor(e,t){super("the write may or may not have been saved",
{cause:t}),this.entries=e}},Wn=class extends Error{name="PartlyDone";constructor(e){super(`only a part was done: ${e.message}`,{cause:e})}},De=class extends Error{evidence;name="Forked";constructor(e){
super("the group has been shown with two different histories; tell its owner"),this.evidence=e}},yn=class extends Error{evidence;name="OtherBranch";constructor(e){let t=e?"an authority signed two bran\
ches of the group's chain":"the group's chain has two branches";super(`${t}, and the server is on the other; ask for a new link`),this.evidence=e}},js=class extends Error{name="Withheld";constructor(){
super("the server held back commits that the group's authority had signed")}};function lr(r){return r.map(({cause:e})=>e)}function it(r,e){return r instanceof He&&r.problem.kind===e}function Da(r){let[
e]=lr(r),t=n=>[Te,js,yn].some(s=>n instanceof s)||n instanceof Y&&n.refusal==="WrongHome";return lr(r).some(t)?"Lied":e instanceof He&&e.problem.kind==="Busy"?{Busy:e.problem.retry_after_ms}:e instanceof
Ar||it(e,"UnknownGroup")?"Behind":e instanceof rr||e instanceof He&&!it(e,"Unavailable")?"Declined":r.some(n=>n instanceof ze&&n.wasHeard)?"Unavailable":"Unreachable"}function zn(r,e=[]){return lr(e).
some(n=>it(n,"Stopped"))?new _t:lr(e).some(n=>it(n,"Full"))?new nr:lr(e).find(n=>n instanceof ur||n instanceof At)??bu(r)??new ne(r)}function bu(r){let e=lr(r).filter(t=>!it(t,"UnknownGroup"));return e.
every(t=>t instanceof rr)?e.at(-1):void 0}var am="/v1/client",Fa=class extends Error{};function Mb(r){let{value:e,additions:t}=fd(bd,r),n=t.get(ra);try{return n?{...e,staples:Ne(Ad,n)}:e}catch{return e}}async function*cm(r,e){let t=[],n=0,s=null;
for await(let o of r){if(e?.(o.length),t.push(o),n+=o.length,n<(s??4))continue;let i=new Yt(Rb(t,n));for(;i.left>=(s??4);)s===null?(s=i.number(4),x(s<=O.frameBytes,"Malformed")):(yield Mb(i.take(s)),s=
null);n=i.left,t=[i.take(n)]}if(s!==null||n>0)throw new Error("the response ended inside a frame")}function Rb(r,e){let t=new Uint8Array(e),n=0;for(let s of r)t.set(s,n),n+=s.length;return t}var qo={request:500,tail:2e3},Vn=[3e4,6e4],vu=[6e4,12e4],xn=5e3,qa=[1500,2e3],Ka=5e3;function Rr(r){return 2e3<<Math.min(r,3)}function ku(r,e=xn){return Math.min(20*2**Math.max(r-1,0),e)}function Su(r,e){
return Math.floor(r*e/65536)}var ja=class{now;random;group;decisions=[];wake=1/0;constructor(e,t,n){this.now=e,this.random=t,this.group=n}decide(e){this.decisions.push([this.group,e])}hasCome(e){return e>
this.now&&(this.wake=Math.min(this.wake,e)),e<=this.now}after([e,t]){return this.now+e+Su(t-e,this.random)}afterBackoff(e,t){let n=ku(e,t),s=Math.max(n-xn*4/5,0);return this.after([s,n-s])}};var Eu=2**31-1;function Dt(r,e){return bn(new Promise(()=>{}),r,e).then(()=>{})}function bn(r,e,t){return new Promise((n,s)=>{let o=c=>f=>{clearTimeout(a),t.removeEventListener("abort",i),c(f)},i=()=>o(
s)(t.reason),a=setTimeout(o(n),Math.min(Math.max(e,0),Eu),null);t.addEventListener("abort",i),r.then(o(n),o(s)),t.aborted&&i()})}async function dt(r,e,t){t.throwIfAborted();let n=new AbortController;try{
return await bn(Promise.race(r(n.signal)),e,t)}finally{n.abort()}}function Z(){return new AbortController().signal}function Gn(r,e){return ku(r,e)*Math.random()}function $a(r,e){return Dt(Gn(r,3e4),e).
catch(()=>{})}async function Wa(r,e,t){for(let n=-1/0;r()>n;){n=r();for(let s of[n-performance.now(),e(),0])r()<=n&&await Dt(s,t)}}var Au={first:350,margin:100,page:1e4},Xn=O.statusPeriodMs*1.5,za=class{rtt=null;lastBytes=new Map;open=new Set;timeoutMs(e="live"){return e==="history"?Au.page-Xn:this.rtt?this.rtt.smoothed+Math.max(
this.rtt.variation*4,Au.margin):Au.first}sample(e){let t=Math.min(e,this.timeoutMs()*2),{smoothed:n,variation:s}=this.rtt??{smoothed:t,variation:t*2/3};this.rtt={smoothed:(n*7+t)/8,variation:(s*3+Math.
abs(n-t))/4}}},Va=class{path;dueAt;own=new AbortController;address;outcome;isLate=!1;byteBefore;constructor(e,t,n,s,o){this.path=e,this.dueAt=o;let{own:i}=this;this.address=n.address,this.byteBefore=e.
lastBytes.get(n.address),e.open.add(this),i.signal.addEventListener("abort",()=>e.open.delete(this)),s.signal.addEventListener("abort",()=>i.abort(s.signal.reason),{signal:i.signal}),this.outcome=this.
run(t,{...n,signal:i.signal},s)}get heardAt(){let e=this.path.lastBytes.get(this.address);return e&&e!==this.byteBefore?e.at:-1/0}async run(e,t,{heard:n,isInterim:s}){let[{path:o,address:i},a]=[this,performance.
now()],c=u=>{o.sample(u),this.dueAt=Math.max(this.dueAt,performance.now()+2*u+O.firstStatusMs)},[f,l]=[0,!1];try{let u=cm(e.call({...t,connected:c}),d=>{f++===0&&t.lane==="live"&&o.sample(performance.
now()-a),o.lastBytes.set(i,{at:performance.now()}),l||n?.(d)}),h=async(d,p,g)=>{let m=performance.now()+d+Xn-O.statusPeriodMs,y=()=>Math.max(m,this.heardAt+Xn),w=async b=>{for(let E=-1;E!==f;await g(b))
await dt(M=>[Wa(y,()=>o.timeoutMs(),M),p(M)],1/0,b),E=f},k=await dt(b=>[u.next(),w(b)],1/0,t.signal);if(!k)throw new Error("the tail fell silent");return k.value??null};for(;;){let{value:d}=await u.next();
if(t.signal.throwIfAborted(),!d)throw new Error("the response had no answer");if(d.kind==="Problem"&&d.value.kind==="Unavailable")throw qs(d.value);if(l=!s?.(d,i)&&d.kind!=="Status",l)return{address:i,
first:d,next:h}}}catch(u){return this.own.abort(),new ze(i,u,f>0)}}};var fm={bytesPerSecond:16e3,mostSeconds:4},Tb=256,Ks=class extends Error{},Ga=class{transport;hasHome;links=new Map;constructor(e,t){this.transport=e,this.hasHome=t}to(e,t){let n=t.filter(a=>a.server===
e),s=[...new Set(n.flatMap(a=>this.transport.addresses(a)))],o=`${e}@${s}`;this.links.size>=Tb&&!this.links.has(o)&&this.links.clear();let i=this.links.get(o)??new Ko(this.transport,e,s,this.hasHome);
return this.links.set(o,i),i}},Ko=class r{transport;server;addresses;isCrowded;path=new za;order=[];preferred=0;constructor(e,t,n,s=!1){this.transport=e,this.server=t,this.addresses=n,this.isCrowded=s;
let o=Math.floor(Math.random()*4294967295);for(let i=[...n];i.length>0;)i.push(...i.splice(0,o%i.length)),o=Math.floor(o/i.length),this.order.push(...i.splice(0,1))}at(e){return new r(this.transport,this.
server,[e])}avoid(e){this.order[this.preferred]===e&&(this.preferred=(this.preferred+1)%this.order.length)}disconnect(e=this.addresses){for(let t of e)this.transport.disconnect?.(this.server,t)}async call(e,t){
let n=t.wanted?[se(le(pt,nt),[ra,se(Ed,t.wanted)])]:[],s=Pt(Uint8Array.of(mo),se(kd,e),...n),o=new Set,i=async a=>{for(let c=performance.now()+lm(s);;c=performance.now())await this.untilSilent(o,()=>c+
Xn,t,a),t.silent?.()};try{return await dt(c=>[this.ask(s,o,t,c),i(c)],1/0,t.signal)}finally{for(let a of o)a.own.abort(),t.isErrand&&a.heardAt<0&&this.avoid(a.address)}}async ask(e,t,n,s){let[{path:o,
server:i},{lane:a="live",isErrand:c,isUrgent:f}]=[this,n],l=new Map;for(let u=0,h=0;;){let p=[...this.order.slice(this.preferred),...this.order.slice(0,this.preferred)].find(w=>!l.has(w)&&![...t].some(
({address:k})=>k===w)),g;if(p!==void 0){let w=((o.rtt?O.firstStatusMs:0)+o.timeoutMs())*2**Math.min(u,2),k=c?1/0:this.isCrowded&&!f||a==="history"?Xn:w-o.timeoutMs(),b=performance.now()+lm(e)+k,E=new Va(
o,this.transport,{server:i,address:p,lane:a,body:e},n,b);t.add(E),g=E}else if(t.size>0)l.clear(),g={dueAt:performance.now()+Gn(++h,2*O.statusPeriodMs),isLate:!1};else throw new ne([...l.values()]);let m=w=>this.
untilSilent(t,()=>g.dueAt,n,w),y=await dt(w=>[...[...t].map(k=>k.outcome.then(()=>k)),m(w)],1/0,s);if(y){let w=await y.outcome;if(t.delete(y),!(w instanceof ze))return this.win(w,t);if(this.avoid(y.address),
l.set(y.address,w),c&&w.wasHeard||w.cause instanceof Fa)throw new ne([...l.values()])}else p!==void 0&&([g.isLate,u]=[!0,u+1],this.avoid(p))}}untilSilent(e,t,{lane:n},s){let o=({address:a,heardAt:c})=>Math.
max(c+Xn,this.transport.inLineUntil?.(this.server,a)??0);return Wa(()=>Math.max(t(),...[...e].map(o)),()=>this.path.timeoutMs(n),s)}win(e,t){this.preferred=this.order.indexOf(e.address);for(let{own:n,
address:s,isLate:o,heardAt:i}of t){n.abort();for(let a of this.path.open)o&&i<0&&a.address===s&&a.own.abort(new Ks);this.disconnect([s])}return e}};function lm({length:r}){return Math.min(Math.floor(r/
fm.bytesPerSecond),fm.mostSeconds)*1e3}function Xa(r){if(r.kind==="Problem")throw qs(r.value);return r}async function Ct(r,e,t,n){let s="Silent",o=()=>{s="Waiting"};try{return await dt(a=>[r({signal:a,
isErrand:!0,heard:o}).then(()=>!0)],e,t)?{outcome:"Answered",errors:[]}:{outcome:s,errors:[new ze(`${n?.addresses}`,"no answer")]}}catch(i){let a=i instanceof ne?i.errors:[new ze(`${n?.addresses}`,i)];
return{outcome:a.some(({cause:f})=>it(f,"Busy")||it(f,"Unavailable"))?"Waiting":"Failed",errors:a}}}var Za=2n**40n-1n;function fe(r){return r&Za}function zr(r){return Number(r>>40n)}function Le(r,e){return(BigInt(r.loss)<<40n)+e}var Ya=r=>r-fe(r),um=r=>r.every((e,t)=>e>(r[t-1]??-1n)),Yn=class r{losses;base;static PLAIN=new r(
[],0n);constructor(e,t){this.losses=e,this.base=t}fits(e){return um([...this.losses.map(Ya),this.base])&&um([0n,...this.losses.map(fe),e])}runs(){let e=[...this.losses,this.base+Za];return e.map((t,n)=>({
start:Ya(t)+fe(e[n-1]??0n),end:t}))}position(e){return e>Za?e:Ya(this.losses.find(t=>e<fe(t))??this.base)+e}index(e){let t=this.runs().find(({end:n})=>e<n);return t?fe(e>t.start?e:t.start):e}has(e){return this.
runs().some(({start:t,end:n})=>t<=e&&e<n)}survivors({start:e,end:t}){return this.runs().map(n=>({start:n.start>e?n.start:e,end:n.end<t?n.end:t})).filter(n=>n.start<n.end)}renumbered(e){return this.position(
this.index(e))}keptBefore(e){return this.survivors({start:0n,end:e}).at(-1)?.end??0n}lostSince(e,t){let n=this.losses.map(i=>({start:i,end:this.position(fe(i))}));if(e===t&&Ya(t)<=this.base)return n.filter(
i=>i.end>e);let[s,o]=[n.at(-1)?.end??0n,t|Za];return[{start:this.keptBefore(e),end:s>o?s:o}]}parting(e){return[0n,...this.losses,...e.losses].map(fe).sort((n,s)=>Number(n-s)).find(n=>this.position(n)!==
e.position(n))??null}};var hm=32,Lb=200n,Vr=2n**64n-1n,$o=R({stream:S,position:_,id:S,tenure:I}),Ja=class{streams=new Map;floors=new Map;trees=new Map;superseded=[];of(e){return this.streams.get(e)??[]}all(){return[...this.
streams.values()].flat()}clear(){for(let e of[this.streams,this.floors,this.trees])e.clear()}add(e){if(this.of(e.stream).some(({id:n,isOwn:s})=>s&&n===e.id&&!e.isOwn))return;let t=this.of(e.stream).filter(
({id:n})=>n!==e.id);this.streams.set(e.stream,[...t,e].sort((n,s)=>Number(n.position-s.position))),e.position<this.floor(e.stream)&&this.setFloor(e.stream,e.position)}receive(e,t){this.superseded.includes(
t.id)||(this.removeAncestors(e),this.add(t))}removeAncestors({stream:e,position:t,tree:n}){let s=this.trees.get(e);if(!s)return;let o=this.within(e,s.size,t);if(s.size+BigInt(o.length)!==t)return;let i=o.
reduce((a,{id:c})=>a.push(c),s);i.root()===n&&(this.remove(e,a=>o.includes(a)),this.trees.set(e,i),this.superseded=[...this.superseded,...o.map(({id:a})=>a)].slice(-O.entries))}remove(e,t){let n=this.
of(e).filter(s=>!t(s));if(n.length>0)this.streams.set(e,n);else for(let s of[this.streams,this.floors])s.delete(e)}floor(e){return this.floors.get(e)??0n}setFloor(e,t){t===Vr&&this.trees.delete(e),this.
within(e,0n,t).length>0?this.floors.set(e,t):this.floors.delete(e)}hidden(){return[...this.floors].map(([e,t])=>this.within(e,0n,t))}within(e,t,n){return this.of(e).filter(({position:s})=>t<=s&&s<n)}oldestWindow(e,t,n){
let s=this.within(e,t,n).map(({position:a})=>a),[o=0n]=s,i=s.findLast(a=>a<o+Lb);return i===void 0?null:{kind:"From",start:o,count:Number(i-o)+1}}};var dm=4096,Ib=R({record:S,position:_}),pm=R({numberings:T(le(S,R({losses:T(_),base:_}))),aside:T(le(Ib,$o))});function mm(r,e){return(r.current.loss>0||e.current.loss>0)&&!e.continues(r.current.record)}
var Qa=class{numberings=new Map;aside=[];numbering(e){return this.numberings.get(e)??Yn.PLAIN}setAside(e,t){for(let n of t){let s=e.tenures[n.tenure];s&&this.aside.push([{record:s.record,position:Le(s,
n.position)},n])}this.aside=this.aside.slice(-dm)}follow(e,t,n){let s=this.aside.filter(([c,f])=>f.stream===t&&_b(c,e,n));s.length>0&&(this.aside=this.aside.filter(c=>!s.includes(c)));let o=this.numbering(
t),i=o.parting(n);n.base>0n?this.numberings.set(t,n):this.numberings.delete(t);let a=i!==null&&n.position(i)-i<=o.base?n.position(i):null;return{survivors:s.map(([,c])=>c),rewind:a}}saved(){return{numberings:[
...this.numberings],aside:this.aside}}merge({numberings:e,aside:t}){for(let[s,{losses:o,base:i}]of e)i>this.numbering(s).base&&this.numberings.set(s,new Yn(o,i));let n=new Set(this.aside.map(([,{id:s}])=>s));
this.aside=[...this.aside,...t.filter(([,{id:s}])=>!n.has(s))].slice(-dm)}};function _b({record:r,position:e},t,n){return t.has(r)&&n.has(e)}var Mu=5e3,$s=class{user;group;isServedAfter;silences=new Map;chain=null;hints=[];web=null;leastTenure=0;wanted=null;hasChangedBranch=!1;evidence=null;isKnownAtHome=!1;changed=()=>{};breaks=0;crossed=(e,t)=>{};signedLookup=null;constructor(e,t,n=()=>!1){
this.user=e,this.group=t,this.isServedAfter=n}want({tenure:e,last:t=null,web:n=null}){this.web=n,[this.leastTenure,this.wanted]=[e,t&&this.chain?.has(t)?null:t]}follows({tenure:e,last:t}){return this.
tenure>=e&&(!t||t===this.wanted||this.chain?.has(t)===!0)}expect(e,t){this.leastTenure=Math.max(this.leastTenure,e);let n=new Map([...t,...this.hints].map(s=>[Ou(s),s]));this.hints=[...n.values()].slice(
0,O.hints),this.changed()}get card(){return(this.chain&&this.user.cards.get(this.chain.current.server))??null}get usable(){return this.chain&&!this.wanted&&this.chain.current.number>=this.leastTenure?
this.chain:null}get known(){return{skipped:0,records:this.chain?.records??[],card:this.card}}get tenure(){return Math.max(this.leastTenure,this.chain?.current.number??0)}isRelay(e){return e!==null&&e!==
this.chain?.current.server}get authority(){return this.usable&&this.user.links.to(this.usable.current.server,this.sources())}learn(e,t){let n=this.chain?.rival(e);if(!n)return this.take(this.merged(e),
e.card);let s=this.chain?.contest(n.chain);if(s==="Wins")return this.take(n.chain,e.card);if(s==="Loses")throw new Ar;if(this.evidence=n.evidence??this.evidence,(this.wanted&&n.chain.has(this.wanted)||
t===this.chain?.current.server)&&!this.isServedAfter(n.signer.number))return this.take(n.chain,e.card);throw this.wanted&&e.card&&fr(e.card.value.hint)&&this.expect(0,[e.card.value.hint]),new yn(n.evidence)}merged(e){
try{return Er.merge(this.group,this.chain,e)}catch(t){let n=t instanceof Te&&["Chain.Link","Chain.Conflict"].includes(t.failure),s=e.records.some(({kind:i})=>i==="Loss")||(this.chain?.current.loss??0)>
0,o=this.hasChangedBranch||s&&e.skipped>1;throw n&&o?new Error("its chain continues another branch"):t}}take(e,t){this.hasChangedBranch||=this.chain!==null&&!e.has(this.chain.last);let n=this.card?.value.
hint,s=this.chain;this.chain=e,s?.contest(e)==="Wins"&&(this.leastTenure=Math.min(this.leastTenure,e.current.number)),s&&mm(s,e)&&(this.breaks++,this.crossed(s,e)),this.wanted&&e.has(this.wanted)&&(this.
wanted=null);let{server:o}=e.current;if(n&&n.server!==o&&this.expect(0,[n]),t?.value.hint.server===o&&t.value.serial>(this.card?.value.serial??-1n)){let i=Ua(t);i&&this.user.cards.set(o,i)}return this.
changed(),e}get savedHints(){let{homeHint:e}=this.user;return!e||this.hints.some(t=>Ou(t)===Ou(e))?this.hints:[...this.hints.slice(0,O.hints-1),e]}sources(){let e=this.card?.value;return e?[{...e.hint,
web:e.web},...this.hints]:[...this.hints]}get held(){return{known:this.chain?.records.length??0,last:this.chain?.last??null}}lookup(e){let{key:t}=this.user,n=[...this.card?[this.card.value.hint]:[],...this.
hints].slice(0,O.hints),{group:s,tenure:o}=this,i=this.wanted?{known:0,last:this.wanted}:this.held,a={user:t.public,home:e,group:s,...i,tenure:o,hints:n,certificate:t.credential},c=v.lookup(a);return this.
signedLookup?.digest!==c&&(this.signedLookup={digest:c,lookup:t.signed(v.lookup,a)}),this.signedLookup.lookup}async locate(){let{home:e}=this.user,t=[];for(let n of[...e?[e]:[],...this.searchLinks()]){
let s=await this.askOnce(n);if(s.length===0&&this.usable)return this.usable;t.push(...s)}throw zn(t)}searchLinks(){let e=this.user.links.to(Ee,[{server:Ee,web:this.web}]);return[...this.sourceLinks(),
...e.addresses.length>0?[e]:[]]}sourceLinks(){return this.sources().map(t=>this.user.links.to(t.server,[t])).filter(({addresses:t})=>t.length>0)}async ask(e,t){let n=e===this.user.home?{kind:"Lookup",
value:this.lookup(e.server)}:{kind:"Chain",group:this.group,...this.held},s=Xa((await e.call(n,t)).first);if(x(s.kind==="Chain","Shape"),this.learn(s.value,e.server),!this.usable)throw new Ar}async askOnce(e){
let t=Math.min(Mu,this.user.timeLimitMs),{errors:n}=await Ct(({signal:s})=>this.ask(e,{signal:s}),t,Z(),e);return e!==this.user.home&&e.server!==this.chain?.current.server&&e.disconnect(),n}};function Ou({
server:r,addresses:e}){return`${r}@${e}`}function Ws(r,e){let{joined:t,floor:n,demoted:s,naming:o}=r;return{...r,joined:e.position(t),floor:e.position(n),demoted:s===null?null:e.position(s),naming:o&&{...o,position:e.position(o.position)}}}function Cb(r,e){
let{origin:t}=r;return{...r,origin:t&&{...t,position:e.position(t.position)}}}var gm={Roster:Ws,Bans:(r,e)=>e.position(r),Invites:Cb};function Tu(r){if(r.kind==="Create")return[r.name,r.profile.name];if(r.kind==="Join")return[r.profile.name];if(r.kind==="SetProfile")return[r.value.name];if(r.kind==="SetName")return[r.value];let e=r.
kind==="Set"?r.value:null;return e?.kind==="Name"||e?.kind==="Topic"?[e.value]:[]}function Bb(r,[e="",t=""]){if(r.kind==="Create")return{...r,name:e,profile:{...r.profile,name:t}};if(r.kind==="Join")return{
...r,profile:{...r.profile,name:e}};if(r.kind==="SetProfile")return{...r,value:{...r.value,name:e}};if(r.kind==="SetName")return{...r,value:e};let n=r.kind==="Set"?r.value:null;return n?.kind==="Name"||
n?.kind==="Topic"?{kind:"Set",value:{...n,value:e}}:r}function wm(r){return Tu(r).map(e=>e?{kind:"Salt",value:Lt(16)}:null)}var Lu=r=>r?.kind==="Hash";function Zn({annex:r}){return r.covers.some(Lu)}function ym(r){
let[{covers:e},t]=[r.annex,Zn(r)],n=r.version>=lt?Tu(r.content):[],s=(o,i)=>n[i]===""===(!o||t)&&(!o||Lu(o)===t);return n.length===e.length&&e.every(s)}function xm(r,e){return e.kind==="Salt"?["",{kind:"\
Hash",value:v.text([e.value,r])}]:[r,e]}function bm(r){if(!r.annex.covers.some(Boolean))return r;let[e,t]=[Tu(r.content),[...r.annex.covers]];return e.forEach((n,s)=>{t[s]&&([e[s],t[s]]=xm(n,t[s]))}),
{...r,content:Bb(r.content,e),annex:{...r.annex,covers:t}}}function Ru(r,e){if(!e)return[r,null];let[t,n]=xm(r,e.cover);return[t,{...e,cover:n}]}function Jn({role:r,joined:e,joined_at:t,floor:n,profile:s,
demoted:o,naming:i,keys:a}){let[c,f]=Ru(s.name,i);return{role:r,joined:e,joined_at:t,floor:n,profile:{name:c,home:s.home},demoted:o,naming:f,keys:a}}function ec(r){let[e,t]=Ru(r.name,r.namings[0]),[n,
s]=Ru(r.topic,r.namings[1]);return v.settings({...r,name:e,topic:n,namings:[t,s]})}function vn(...r){return!r.some(e=>Lu(e?.cover))}function Iu(r){return r.kind==="Retract"?[fe(r.position)]:(r.kind===
"Purge"||r.kind==="Missing"?r.ranges:[]).filter(({start:t,end:n})=>n===t+1n).map(({start:t})=>fe(t))}function Wo(r,e){return Iu(r).includes(e)}function Ft(r,e,t){let n=t.content.kind==="Create"&&e!==r;return v.entry({group:r,stream:n?Ee:e,...bm(t)})}function Qn(r,e){let t=v.circle(Ft(r,Ee,e));return e.version<lt||e.content.kind!=="Create"?t:
Cu(t,e.content.history)}function km(r,{stream:e,entry:t}){return v.signedEntry([Ft(r,e,t),t.signature])}function jt(r){return v.author([r.author,v.salt(r.salt)])}var zo=2**32-1;function qt({kind:r}){return[
"Join","Accept","Leave","SetProfile","SetName","SetHome"].includes(r)}function Nb(r){return qt(r)?+(r.kind!=="Join"&&r.kind!=="Accept"):null}function Kt(r){return r.kind==="Set"&&r.value.kind==="Histo\
ry"&&r.value.value==="SinceJoin"}function tc(r){return Lt(8)+Xe(se(_,r))}function Sm({version:r,content:e,salt:t}){return r>=lt&&Kt(e)?Ne(_,Ke(t.slice(16))):0n}function rc(r,e,t,n,s,o={...bo,turn:Nb(n)},i=Lt(
16)){let a={version:Os,author:r.public,salt:i,deadline:s,content:n,annex:{...o,covers:wm(n)}};return{stream:t,entry:{...a,signature:r.sign(Ft(e,t,a))}}}function Gr({kind:r}){return r==="Message"||r===
"Seal"?r:["Retract","Purge","Expire","Missing"].includes(r)?"Purge":"State"}function Vo({kind:r}){return["Removal","Expire","Seal","HandoffAborted","Upgrade","Close","Home","Loss","Certify","Standby",
"Missing"].includes(r)}function Em(r){return r.kind==="SetProfile"?r.value.home:r.kind==="SetHome"?r.value:r.kind==="Create"||r.kind==="Join"?r.profile.home:null}function nc(r){return r.content.kind===
"Close"?r.content.value.user:kn(r)}function kn({author:r,content:e}){return e.kind==="Leave"?r:e.kind==="Kick"||e.kind==="Ban"||e.kind==="Removal"?e.user:null}function Hb({version:r,content:e,annex:t}){
let{kind:n}=e;return t.turn===null&&r>=lt&&qt(e)||r<lt&&["Home","SetName","SetHome","Loss","Certify","PauseInvite","RateInvite","Standby","Missing"].includes(n)||r<lt&&n==="Set"&&e.value.kind==="Rule"?
!1:!(r===yr?["Upgrade","Offer","Accept","Decline","Close"]:["Add"]).includes(n)}function Pb({version:r,content:e,annex:{signer:t}}){return t.kind==="First"?!0:r<lt||Vo(e)?!1:t.kind==="Certified"?t.value.
number>0:e.kind==="Create"||e.kind==="Join"}function vm(r){return r.length>0&&r.every(({start:e,end:t},n)=>e<t&&e>=(r[n-1]?.end??0n))}function Am(r,e,t){let{content:n,deadline:s}=e;if(!Hb(e)||!ym(e)||
!Pb(e)||!Us(n,e.version)||s<t.time||s>t.time+O.deadlineS)return!1;if(n.kind==="Purge"||n.kind==="Missing"){let o=n.ranges.map(({start:i,end:a})=>({start:fe(i),end:fe(a)}));return vm(n.ranges)&&vm(o)}return n.
kind==="Create"?t.position===0n&&(t.stream===r||t.stream===Qn(r,e)):n.kind!=="Add"||t.stream!==r}var _u="676833";function Cu(r,e){return`${r.slice(0,-8)}${_u}${e==="Full"?"01":"00"}`}function sc(r){return r.
endsWith(`${_u}00`)?"SinceJoin":r.endsWith(`${_u}01`)?"Full":null}function Om(r,e){return`${r.slice(0,12)}7479${e.slice(0,16)}`}function oc(r,e){let t=e?Gr(e.content):"Message";if(t!=="Message"&&t!=="Purge")return r;let n=t==="Purge"&&e&&e.version>=lt;return BigInt.asUintN(64,r+1n+(n?1n<<40n:0n))}function zs(r){return BigInt.asUintN(
40,r)}function es(r){return zs(r)-(r>>40n)}function ic(r){return 1n<<BigInt(r)}function Mm({level:r,start:e}){return e+ic(r)}function Ub(r,e){let t=[];for(let n=r;n<e;){let s=0;for(;n%ic(s+1)===0n&&n+ic(s+1)<=e;)s++;t.push({level:s,start:n}),n+=
ic(s)}return t}var Tr=class r{peaks;static EMPTY=new r([]);constructor(e){this.peaks=e}get size(){let e=this.peaks.at(-1);return e?Mm(e):0n}root(){let e=Ee;for(let t of this.peaks)e=t.root??=v.treeRoot(
[e,t.hash]);return e}push(e,t=0){let n=[...this.peaks],s={level:t,start:this.size,hash:e};for(let o=n.at(-1);o?.level===s.level;o=n.at(-1))n.pop(),s={level:o.level+1,start:o.start,hash:v.treeNode([o.hash,
s.hash])};return new r([...n,s])}fill(e,t){if(e<this.size||e>=1n<<53n)return null;let n=Ub(this.size,e);return n.length!==t.length?null:t.reduce((s,o,i)=>s.push(o,n[i]?.level),this)}descendsFrom(e,t){
let n=this.peaks.map(Mm).find(o=>o>=e.size);return(n===void 0?null:e.fill(n,t))?.peaks.every((o,i)=>o.hash===this.peaks[i]?.hash)??!1}};function Rm(r,e,{position:t,peaks:n,...s}){let o=Tr.EMPTY.fill(t,n);return x(o,"Link.Peaks"),{group:r,stream:e,tree:o,...s}}function Go(r){return{stream:r.stream,position:r.tree.size-1n,id:r.previous}}
function Mt(r){return{stream:r.stream,position:r.position,id:v.commit(r)}}function Lr(r,e){return r.stream===e?.stream&&r.position===e.position&&r.id===e.id}function ts(r){return r.tenure+(r.class==="\
Seal"?1:0)}function Tm(r,e,t,n){let{stream:s,messages:o,time:i}=e,a=v.commit(e);return{group:r,stream:s,tree:t.push(a),previous:a,roots:n,messages:o,tenure:ts(e),time:i}}function Bu(r,e,t,n){return x(
t?.size===e.position&&t.root()===e.tree,"Link.Peaks"),x(v.state(n)===e.state,"Link.Roots"),Tm(r,e,t,n)}function Lm(r,{positions:e,subtrees:t,last:n,changes:s}){let o=e.start===r.tree.size?r.tree.fill(
e.end-1n,t):null;x(o,"Link.Peaks");let i=s.reduce(_m,r.roots);return n.kind==="Id"?{...r,tree:o.push(n.value),previous:n.value,roots:i}:(x(n.value.time>=r.time,"Link.Time"),Bu(r.group,n.value,o,i))}function Im(r,e){
x(e.time>=r.time,"Link.Time");let{group:t,stream:n,tree:s}=r,o=e.kind!=="Withheld";x(!o||Zn(e.entry)===(e.kind==="Stripped"),"Link.Text");let i=o?Gr(e.entry.content):"Message",a=o?e.changes:[];x(i!=="\
Message"||a.length===0,"Link.Roots");let c=Fb(r.roots,a),f=o?Ft(t,n,e.entry):Ee,l={stream:n,position:s.size,previous:r.previous,tree:s.root(),tenure:o&&e.entry.content.kind==="Loss"?e.entry.content.tenure:
r.tenure,time:e.time,class:i,messages:oc(r.messages,o?e.entry:null),state:v.state(c),author:o?jt(e.entry):e.author,entry:o?v.signedEntry([f,e.entry.signature]):e.entry};return{header:l,digest:f,tip:Tm(
t,l,s,c)}}var Db=["Settings","Roster","Bans","Invites"];function Fb(r,e){let t=r,n=-1;for(let s of e){let o=Db.indexOf(s.kind),i=_m(t,s);x(o>n&&v.state(i)!==v.state(t),"Link.Roots"),[t,n]=[i,o]}return t}
function _m(r,e){switch(e.kind){case"Settings":return{...r,settings:e.value};case"Roster":return{...r,roster:e.root,members:e.members};case"Bans":return{...r,bans:e.value};case"Invites":return{...r,invites:e.
value}}}function ac(r,e,t=v.statement){let n=r.tenures[e.value.tenure];return x(n,"Tenure"),x(e.value.group===r.group&&Et(n.key,t,e),"Signature"),e}function cc(r,e){let t=r.tenures[e.value.tenure]?.key,n=t&&e.
value.heads.length>1&&Et(t,v.flatStatement,e);return ac(r,e,n?v.flatStatement:v.statement)}function Xr(r,e,t){x(t.value.tenure===r.current.number,"Tenure");let n=ac(r,t);return x(n.value.request===e,"\
OtherRequest"),n}function Cm(r,e,t){x(t.kind==="Verdicts","Shape");let n=Xr(r,v.submit(e),t.value),{verdicts:s}=n.value;x(s.length===e.entries.length,"Shape");let o=e.entries.map((i,a)=>{let c=s[a];if(c?.
kind==="Refused")return br(c.value);x(c?.kind==="Committed","Shape");let f=c.value;x(f.stream===i.stream&&f.entry===km(r.group,i),"Receipt"),x(f.class===Gr(i.entry.content)&&f.author===jt(i.entry),"Re\
ceipt");let l=r.tenures[f.tenure];return x(l,"Receipt"),{...Mt(f),position:Le(l,f.position)}});return{statement:n,results:o}}function Sn(r,e,t){x(t.kind==="Verdicts","Shape");let n=Xr(r,v.ask(e),t.value),
{heads:s,verdicts:o}=n.value;return x(s.length===0&&o.length===1,"Shape"),{statement:n,verdict:o[0]}}function fc(r,e,t){let{statement:n,verdict:s}=Sn(r,e,t);return x(s?.kind==="Refused"||s?.kind==="Ha\
ndoff","Shape"),{statement:n,verdict:s}}function Vs(r,e,t){x(t.kind==="Verdicts","Shape");let n=Xr(r,v.ask(e),t.value);return x(n.value.verdicts.length===0,"Shape"),{statement:n}}function hr({value:r}){
let e=r.verdicts.flatMap(t=>t.kind==="Committed"?[Mt(t.value)]:[]);return[...r.heads,...e]}function Bm(r,e,t){let[{operation:n},{statement:s,verdict:o}]=[e,Sn(r,e,t)];x(n.kind==="Own"&&o?.kind==="Own","Shape");let[i,a]=[o.value,n.from+BigInt(O.ownSlots)];return x(i.every(([c],f)=>c>(i[f-1]?.[0]??
n.from-1n)&&c<a),"Shape"),{statement:s,own:i}}function Nu({reader:r,requester:e},t){return[...r.heads.values(),...e.ledger.receipts.all()].filter(s=>s.tenure>t)}function Xo(r,e,t){let{directory:n,reader:s}=r,o=n.chain?.rival(e),i=o&&n.chain?.contest(
o.chain);if(i==="Loses")return;if(!o||i==="Wins")return void n.learn(e);if(n.evidence=o.evidence,!t)return;let a=o.evidence?Nu(r,o.signer.number):[];n.take(o.chain,e.card);for(let c of a)s.giveUp(c,0n);
if(a.length>0)throw new De(o.evidence)}var lc=120,Hu=12;function Yo({kind:r}){return r==="Message"?r:["Ban","Kick","Purge","Retract","Revoke"].includes(r)?"Removal":"Other"}function uc(r){return Yo(r)!=="Removal"&&!["Join","Accept","SetHom\
e"].includes(r.kind)}function hc(r){return!qt(r)&&!Kt(r)&&r.kind!=="Create"}function Ir({content:r,annex:e}){return qt(r)?null:e.turn}function Gs(r,e,t){return e.kind==="Message"?r:t.toString(16).padStart(
Hu,"0")+r.slice(Hu)}function Hm(r,e,t){let n=r-fe(r)===t.position-fe(t.position),s=Number.parseInt(e.slice(0,Hu),16);return r>t.position&&(n||s>=t.time+lc)}function Pm({author:r,content:e},{author:t,content:n}){
let s=(...a)=>a.includes(e.kind),[o,i]=["user"in e&&e.user,"key"in e&&e.key];switch(n.kind){case"Ban":return s("Unban")&&o===n.user;case"Unban":return s("Ban","Unban")&&o===n.user;case"Kick":return s(
"Join","Accept")?r===n.user:(s("Offer","PassOwnership")||e.kind==="SetRole"&&e.role==="Moderator")&&o===n.user;case"Offer":return s("Decline","Leave")?r===n.user:s("Kick","Ban")&&o===n.user;case"SetRo\
le":return(s("SetRole","PassOwnership")||n.role==="Moderator"&&s("Kick","Ban"))&&o===n.user;case"Revoke":return s("Invite")&&i===n.key;case"Invite":case"PauseInvite":case"RateInvite":return s(n.kind,"\
Revoke")&&i===n.key;case"Set":return e.kind==="Set"&&Nm(e.value)===Nm(n.value);case"SetName":case"SetHome":return s(n.kind,"SetProfile","Join")&&r===t;case"SetProfile":return s("SetName","SetHome","Se\
tProfile","Join")&&r===t;case"Leave":return s("Join","Accept")&&r===t;case"Create":return s("Leave")&&r===t;case"Decline":return s("Offer")&&o===t;default:return!1}}function Nm(r){return r.kind==="Key"?
`Key ${r.name}`:r.kind==="Rule"?`Rule ${r.value.kind}`:r.kind}var En=0;function Um(r,e){return r==="StaleChain"&&e?"Renew":["NoSuchTarget","WrongKey","DeadlineTooFar"].includes(r)&&e?"Sign":["DeadlinePassed","DeadlineTooFar","Unsettled"].includes(r)?"Keep":r==="\
WrongTurn"?"Sign":"Fail"}function dc(r){return!["DeadlinePassed","NotMember","Unsettled"].includes(r)}function Dm(r,e){return e>1?"Split":r==="Length"||r==="Circles"?"Fail":"Keep"}var Fm=["Lost","Doub\
tful","Unseen","Kept"];function jm(r,e,t){return!r||e===!1?"Lost":e?"Kept":t?"Doubtful":"Unseen"}function rs(r,e){return e!==null&&String(se(Hr,r))===String(se(Hr,e))}function qm(r,e,t){return e<=r?"K\
eep":t?"Sign":"Fail"}function Km(r){let e=r.findIndex(([t,n])=>t!==r[0]?.[0]||n!==r[0][1]);return e<0?r.length:e}function $m(r,e){return(Number(r.isDiscarded)-Number(e.isDiscarded)||r.signings-e.signings||
r.changes-e.changes)>0}var jb=ge({Waiting:{},Sent:{record:S,position:_},Refused:{refusal:Vi},Unknown:{},Lost:{},Discarded:{},OverQuota:{quota:Cl}}),qb=R({position:_,time:I,stream:S,record:S}),Pu={id:xe,number:_,signings:I,changes:I,
stream:S,authorHash:S,since:_,lastDeadline:I,status:jb,addressed:P(xt)},Wm=R({...Pu,isPlain:Be,kind:mt("Message","Removal","Other"),unanswered:P(_),intent:P(Hr),landings:T(qb),isMoot:Be,judged:P(S),isTold:Be}),
ns={addressed:null,intent:null},pc={...ns,status:{kind:"Discarded"}},Uu={unanswered:null,intent:null,landings:[],isMoot:!1,judged:null,isTold:!1};function mc(r,e){let{stream:t,entry:n}=e,s=jt(n);return{
...Uu,id:r??s,number:0n,signings:0,changes:0,stream:t,authorHash:s,since:0n,lastDeadline:n.deadline,status:{kind:r===null?"Unknown":"Waiting"},addressed:e,isPlain:r===null,kind:Yo(n.content)}}var An=({
isPlain:r,id:e})=>`${Number(r)}${e}`,bt=({status:r})=>r.kind==="Waiting",On=({addressed:r})=>r?.entry.deadline??En,ss=r=>On(r)!==En,Mn=r=>vt(r)?.kind==="Create";function vt({addressed:r,intent:e}){return r&&
(e??r.entry.content)}function os({status:r,isMoot:e,isTold:t}){return!["Waiting","Sent","Discarded"].includes(r.kind)&&!e&&!t}function gc(r){let e=vt(r);return e?.kind==="Message"?e.body.length:e?.kind===
"Purge"?16*e.ranges.length:e?.kind==="Set"&&e.value.kind==="Key"?e.value.value?.length??0:0}function dr({addressed:r}){return{unanswered:null,addressed:!r||r.entry.deadline===En?r:{...r,entry:{...r.entry,
deadline:En}}}}function zm({stream:r,entry:e},t){let n={...e.annex,covers:e.annex.covers.map(()=>null)};return{unanswered:null,addressed:{stream:r,entry:{...e,content:t,annex:n,deadline:En}}}}function Vm({
addressed:r}){return r?.entry.content.kind!=="Ban"?{isMoot:!0}:zm(r,{kind:"Kick",user:r.entry.content.user})}function wc({addressed:r}){if(r?.entry.content.kind!=="Join")return{...ns,isMoot:!0};let{content:e}=r.
entry;return e.profile.name?zm(r,{...e,profile:{...e.profile,name:""}}):{}}function yc({status:r},{position:e,stream:t,record:n}){return r.kind==="Discarded"?{}:{status:{kind:"Sent",record:n,position:e},
stream:t,isTold:!1}}function Zo(r,e){let{position:t,stream:n,record:s}=e;return r.some(o=>o.position===t&&o.stream===n&&o.record===s)?r:[...r,e].sort((o,i)=>Number(o.position-i.position))}function Gm(r,e){
let t=({status:a,signings:c,changes:f})=>({isDiscarded:a.kind==="Discarded",signings:c,changes:f}),[n,s]=$m(t(r),t(e))?[r,e]:[e,r],o={...n,number:e.number};o.authorHash===s.authorHash&&(o={...o,landings:s.
landings.reduce(Zo,o.landings),isMoot:o.isMoot||s.isMoot},s.isMoot&&!s.addressed&&(o={...o,...ns}));let i=a=>[a.number,a.signings,a.changes,a.status.kind,a.addressed?.entry.signature,On(a),a.unanswered,
a.landings.length,a.isMoot,a.judged,a.isTold].join();return i(o)===i(r)?r:o}var Jo=R({commits:_,messages:_});function Qo(r){return{...r,isLeft:!0}}function pr(r){return{commits:r,messages:r}}function Ym(r,e,t,n,s){let o=i=>s.reduce((a,{position:c})=>fe(c)===fe(a)?c+1n:a,i);switch(e){case"\
Full":return{commits:n,messages:yt(n,r.messages)};case"Messages":return{commits:r.commits<r.messages?r.commits:o(t),messages:n};case"Heads":{let i=o(r.commits);return{commits:i,messages:yt(i,o(r.messages))}}}}
function Zm(r,e){return e&&r!=="Full"?"Messages":"Full"}function Jm(r,e,t,n){return n?t<e.messages&&!(r.commits<=t&&t<r.messages):t<e.commits}function Du({commits:r,messages:e},t){return{commits:et(r,
t),messages:et(e,t)}}function Fu({commits:r,messages:e},t){return{commits:yt(r,t),messages:yt(e,t)}}function Xs(r,e,t=e){return r&&{...r,...Du({...r,commits:et(r.commits,t)},e)}}function Qm(r,e){return r&&
{...r,commits:e.renumbered(r.commits),messages:e.renumbered(r.messages)}}function ju(r,e,t){return Xm(e,r)?t:Xm(t,r)||Kb(e,r)?e:$b(e,t)}function Xm(r,e){return r?.commits===e?.commits&&r?.messages===e?.
messages&&r?.isLeft===e?.isLeft}function Kb(r,e){return!r||!e?e!==void 0&&!e.isLeft:r.commits<e.commits||r.messages<e.messages}function $b(r,e){if(!r||!e)return r??e;let t={commits:yt(r.commits,e.commits),
messages:yt(r.messages,e.messages)};return[r,e].some(n=>n.isLeft&&n.messages===t.messages)?Qo(t):t}function et(r,e){return r<e?r:e}function yt(r,e){return r>e?r:e}var Wb={ReadOnly:"read_only",SlowS:"slow_s",NoCircles:"no_circles",Guarded:"guarded",Heir:"heir",Closed:"closed"};function xc(r,e){let{content:t,version:n}=e;if(t.kind==="Create")return{...r,guarded:n>=
lt};if(t.kind==="Set"&&t.value.kind==="Rule"){let{kind:o,value:i}=t.value.value;return{...r,[Wb[o]]:i}}return r.heir&&(t.kind==="PassOwnership"||kn(e)===r.heir)?{...r,heir:null}:r}function zb(r){if(r.
kind!=="Set")return["Message","Create","Join","SetName","SetProfile","Invite","Offer","Accept"].includes(r.kind);let{kind:e,value:t}=r.value;return e==="Name"||e==="Topic"||e==="Key"&&t!==null}function qu(r){
return r.kind!=="Purge"?r.kind==="Set"&&r.value.kind==="RetentionS":r.ranges.reduce((e,{start:t,end:n})=>e+fe(n)-fe(t),0n)>O.purgePositions}function bc(r){return r.kind!=="Set"?r.kind==="SetRole"||r.kind===
"PassOwnership":r.value.kind==="Rule"&&["Guarded","Heir","Closed"].includes(r.value.value.kind)}function e0(r,e,t){return r.closed&&zb(e)?"GroupClosed":r.read_only&&t==="Member"&&e.kind==="Message"?"R\
eadOnly":r.guarded&&t!=="Owner"&&qu(e)?"Guarded":null}function t0({content:{kind:r},annex:e}){return r==="Message"||["Join","SetName","SetProfile"].includes(r)&&e.covers[0]?.kind==="Salt"}function r0(r,e){return r.find(jt(e.entry))??r.push(mc(null,e))}var Ku=r=>r.isPlain&&r.landings.length===0,n0=({addressed:r},{entry:e})=>r?.entry.signature===e.signature;function s0(r,e,t){let n=r0(r,
e);if(!Ku(n)||n.unanswered!==null&&n0(n,e))return!1;let[s,o]=[e.entry.deadline,n.signings+1];return r.change(n,{status:{kind:"Unknown"},unanswered:t,addressed:e,lastDeadline:s,signings:o}),vc(r,e.entry),
!0}function vc(r,{author:e,content:t}){let n=t.kind==="Retract"&&r.find(v.author([e,t.salt_hash]));n&&r.change(n,wc(n))}function o0(r,e,t){let n=r.find(jt(e.entry));n&&Ku(n)&&n0(n,e)&&dc(t)&&r.change(
n,{...ns,status:{kind:"Refused",refusal:t},unanswered:null})}function ei(r,e,t){let n=r0(r,e);i0(r,n,t),n.landings.length===0&&f0(r,e,s=>s.position<t.position),Sc(r,e.stream,e.entry.content)}function i0(r,e,t){
let n=Zo(e.landings,t),s=Ku(e)?t.position:et(e.since,t.position);n!==e.landings&&r.change(e,{...yc(e,t),landings:n,since:s,unanswered:null})}function a0(r,e,t,{streams:n,refusals:s}){for(let[o,i]of t.
entries()){let{stream:a}=i,c=n.find(({state:u})=>u.head.stream===a);if(!c)continue;let[f,l]=[c.member.joined,c.member.joined_at];s[o]===null?ei(r,i,{position:f,time:l,stream:a,record:e.current.record}):
r.changeAll(u=>u.stream===a&&vt(u)?.kind==="Leave"&&{isMoot:!0}),r.trim()}}function kc(r,e,t,n){for(let{stream:s,position:o,header:i,entry:a}of n){let c=!a||a.author===e?r.find(i.author):void 0,f=t?.tenures[i.
tenure];c&&f&&i0(r,c,{position:o,time:i.time,stream:s,record:f.record}),c&&(!a||Zn(a))&&r.change(r.latest(c)??c,wc(c)),a&&(Sc(r,s,a.content),!c?.landings.length&&(f0(r,{stream:s,entry:a},l=>Hm(o,a.salt,
l)),a.author===e&&(vc(r,a),Vb(r,{stream:s,entry:a},o))))}}var c0=({addressed:r},e)=>r!==null&&Pm(e,r.entry);function f0(r,{stream:e,entry:t},n){Gr(t.content)==="State"&&r.changeAll(s=>s.stream===e&&c0(
s,t)&&s.landings.slice(0,1).some(n)&&Vm(s))}function l0(r,e){let t=({number:n,stream:s,status:o,addressed:i})=>n>e.number&&s===e.stream&&o.kind==="Unknown"&&i!==null&&c0(e,i.entry)&&!rs(i.entry.content,
vt(e));return e.landings.length>0&&r.all().some(t)}function Vb(r,{stream:e,entry:t},n){let s=v.salt(t.salt);r.changeAll(o=>{let i=o.stream===e?vt(o):null;return i?.kind==="Retract"&&i.salt_hash===s&&i.
position!==n&&{intent:{...i,position:n},judged:null}})}function Gb(r,e){return r.kind==="Purge"||r.kind==="Missing"?r.ranges.some(({start:t,end:n})=>t<=e&&e<n):r.kind==="Retract"?r.position===e:r.kind===
"Expire"&&e<r.before}function Sc(r,e,t){Gr(t)==="Purge"&&Ec(r,e,(n,{kind:s})=>Gb(t,n)&&(s==="Message"||Wo(t,fe(n))))}function u0(r,e){Ec(r,e,(t,{addressed:n})=>n!==null&&t0(n.entry))}function Ec(r,e,t){
r.changeAll(n=>n.addressed!==null&&(n.kind==="Message"||n.addressed.entry.annex.covers.some(Boolean))&&n.landings.some(o=>o.stream===e&&t(o.position,n))&&wc(n))}var h0=r=>ss(r)||r.landings.length>0;function d0({streams:r},e){return r.find(({state:t})=>t.head.stream===e)}function p0({storedMember:r,numbering:e},t){return r.floor<=e.index(t)}var Ac=class{parts;searched=new Map;constructor(e){
this.parts=e}async review(e){let{keeper:t,reader:n,directory:s}=this.parts,o=e.due().length>0||e.isUnsure||[...e.queues().values()].flat().some(h0);o&&await t.persist();let i={breaks:s.breaks,hasSnapshot:o,
searched:new Set,failures:[]};if(!o)return i;let a=await n.probe(Z());if(i.breaks!==s.breaks)return this.review(e);this.parts.requester.fates.reviewed=i.breaks;for(let c of e.due())this.takeUp(c,a);for(let[
c,f]of e.queues()){let l=f.filter(h0);try{l.length>0&&await this.search(c,l,a,i.breaks);for(let{authorHash:u}of l)i.searched.add(u)}catch(u){if(u instanceof ne)throw u;i.failures.push(u)}}return i}takeUp(e,t){
let{record:n,chain:s}=this.parts.requester,o=this.isInDoubt(e,d0(t,e.stream))?"Lost":"Waiting";n.change(e,{status:{kind:o},judged:s?.current.record??null,isTold:e.isTold&&e.isPlain})}isInDoubt(e,t){let n=vt(
e)?.kind;return n==="Message"?this.parts.user.asksBeforeRepeating:n==="Purge"||n==="Retract"?!1:!n||t!==void 0&&!p0(t,e.since)}async search(e,t,n,s){let{reader:o,requester:i}=this.parts,a=d0(n,e);if(a&&
(await this.readFor(e,t,s),a=await o.read(e,{kind:"From",start:0n,count:0},Z())),s!==i.breaks)return;let{record:c,fates:f}=i;f.settle();for(let l of t){let u=c.latest(l);if(!u||!bt(u)||u.signings!==l.
signings)continue;let h=vt(u);if(u.isMoot||!h||l0(c,u)){c.change(u,{status:{kind:"Lost"},isMoot:!0});continue}let d=Kt(h)?0:On(u),p=qm(d,n.statement.value.time,this.isWhole(u,a));p!=="Keep"&&c.change(
u,p==="Sign"?dr(u):{status:{kind:"Unknown"},isTold:!1})}}isWhole(e,t){let n=vt(e)?.kind;return t?e.unanswered===null||p0(t,e.unanswered):n==="Join"||n==="Accept"?!0:n==="Create"?!e.isPlain:e.unanswered===
null&&this.parts.requester.fates.of(e)==="Lost"}async readFor(e,t,n){let{reader:s,requester:o}=this.parts,{record:i,fates:a}=o,c=t.some(({isPlain:g})=>g)?i.all():[],f=[...t,...c.filter(g=>g.stream===e&&
a.isDue(g))],l=({authorHash:g,since:m})=>{let y=this.searched.get(g);return y?.breaks===n&&y.stream===e?y.next:m},u=f.map(l).reduce(et),h=f.filter(({landings:g})=>g.length>0),d=h.length>0?1/0:Math.max(
...f.map(On)),p=f.every(({kind:g})=>g==="Message");for await(let g of s.pages(e,u,2n**64n-1n,Z(),{ofMessages:p}))if(kc(i,o.userKey,n===o.breaks?o.chain:null,g),u=(g.at(-1)?.position??u-1n)+1n,g.some(({
header:m})=>m.time>d))break;for(let g of this.searched.keys())i.find(g)||this.searched.delete(g);for(let{authorHash:g}of h)this.searched.set(g,{breaks:n,stream:e,next:u})}};var Oc=2n**64n-1n;function Bt(r){return{kind:"Before",end:Oc,count:r}}function m0(r){return{kind:"MessagesBefore",start:0n,end:Oc,count:r}}function is({kind:r}){return r==="From"||r==="MessagesFrom"}function ti({
kind:r}){return r==="MessagesFrom"||r==="MessagesBefore"}function g0({kind:r}){return r==="MessagesBefore"}function $u(r,e){let t="start"in r?{...r,start:e(r.start)}:r;return"end"in t?{...t,end:e(t.end)}:
t}function Ys(r,e,t){let n=a=>a<e?e:a>t?t:a,[s,o]=[$u(r,n),BigInt(Math.min(r.count,O.slots))];if(s.kind==="From")return{start:s.start,end:n(s.start+o)};if(s.kind==="Before")return{start:n(s.end-o),end:s.
end};let i=is(r)?s.start:s.end;return o===0n||s.end<s.start?{start:i,end:i}:s}function w0(r,e,t){let n=Math.min(r.count,O.slots);return e-t>=n+O.pageOthers?0:Math.max(n-t,0)}async function Mc(r,e,t){let[n,s]=[r.requester.losses.numbering(e),[]];for(let o of t)for(let i of n.survivors(o))i.end-i.start===1n&&o.end-o.start>1n&&await Xb(r,e,i.start)||s.push(i);return s}async function Xb({
reader:r},e,t){let{page:[n],state:s,member:o}=await r.read(e,{kind:"From",start:t,count:1},Z());if(n?.position!==t)return t<o.floor;if(!n.entry?.annex.covers.some(Boolean))return!1;let{author:i}=n.entry;
return(await r.members(e,[i],Z())).get(i)?.naming?.position===t||s.settings.namings.some(c=>c?.position===n.index)}function ri({reader:r,requester:e},t){let n=r.heads.get(t),s=n&&e.chain?.tenures[n.tenure];return s?Le(s,n.position):0n}async function Wu(r,e,t,n){let[{record:s},o]=[r.requester,vt(e)];if(!e.addressed||
!o)return;let i=Yb(r,e)??await Zb(r,e.stream,{...e.addressed.entry,deadline:t,content:o});if(n!==r.requester.breaks)return;if("kind"in i)return s.change(e,{status:i,isTold:i.kind==="Lost"&&(e.isTold||
!e.isPlain)});let[a,c]=[y0(r,e.stream,i),Mn(e)?0n:ri(r,e.stream)];s.change(e,{addressed:a,stream:a.stream,authorHash:jt(a.entry),intent:i.content===o||rs(i.content,o)?null:o,since:e.signings>0||e.isPlain?
et(e.since,c):c,unanswered:c,lastDeadline:t,signings:e.signings+1})}function Yb({reader:r,requester:e,directory:t},{isPlain:n,stream:s}){let o=i=>!i.isPlain&&i.stream===s&&e.fates.of(i)==="Unseen";return n||
r.heads.has(s)||!e.record.all().some(o)?null:{kind:"Refused",refusal:r.heads.has(t.group)?"NoAccess":"NotMember"}}function y0({user:{key:r},directory:{group:e}},t,n){let s={...n,annex:{...n.annex,signer:r.
signerOf(n.content,t===e)}},o=s.content.kind==="Create"?Qn(e,s):t;return{stream:o,entry:{...s,signature:r.sign(Ft(e,o,s))}}}async function Zb(r,e,t){let{requester:n,reader:s}=r,[{chain:o,fates:i},a]=[
n,n.losses.numbering(e)],c=o!==null&&a.base>0n&&a.base===Le(o.current,0n),[{content:f,salt:l},u]=[t,hc(t.content)?o?.epoch??0:null];if(f.kind==="Purge"&&c){if(f={kind:"Purge",ranges:await Mc(r,e,f.ranges)},
f.ranges.length===0)return{kind:"Lost"}}else if(f.kind==="Retract"&&c&&!a.has(f.position)){let h=i.moved(e,f.position,a);if(h===void 0)return{kind:"Lost"};f={...f,position:h}}else if(qt(f)){let h=await n.
turnFor(e,f);if(typeof h=="string")return{kind:"Refused",refusal:h};if(["Join","Accept"].includes(f.kind)&&h>(t.annex.turn??-1))return{kind:"Lost"};u=h}else if(Kt(f)){let{state:h}=await s.read(e,Bt(0),
Z());l=l.slice(0,16)+tc(h.tip.tree.size).slice(16)}return{...t,content:f,salt:l,annex:{...t.annex,turn:u}}}function x0(r,{addressed:e,landings:t},n){if(!e)return!1;let[{stream:s,entry:o},{chain:i,losses:a}]=[
e,r.requester];if(n==="StaleChain"||n==="DeadlineTooFar")return Ir(o)!==null&&Ir(o)!==i?.epoch;if(n==="WrongKey")return t.length>0&&y0(r,s,o).entry.signature!==o.signature;let[{content:c},f]=[o,a.numbering(
s)];return n!=="NoSuchTarget"||f.base===0n?!1:c.kind!=="Purge"?c.kind==="Retract"&&!f.has(c.position):!rs(c,{...c,ranges:c.ranges.flatMap(l=>f.survivors(l))})}var Jb=49152,Qb=4,Tc=class{parts;reviewer;constructor(e){this.parts=e,this.reviewer=new Ac(e)}async round(e){let[{requester:t,keeper:n},s]=[this.parts,await this.reviewer.review(e)];await this.signFronts(
e,s);let o=new Set(Rc(e,s).flat().filter(ss));if(await n.persist(),e.isBehind||s.breaks!==t.breaks)return this.parts.hastenOutbox(),[];let i=Rc(e,s).map(f=>b0(f,l=>o.has(l))).values(),a=[],c=async()=>{
for(let f of i)await this.send(f,s.breaks).then(l=>a.push(...l),l=>s.failures.push(l))};if(await Promise.all(Array.from({length:Qb},c)),await n.persist(),s.failures.length>0)throw s.failures[0];return a}async signFronts(e,t){
let{requester:n,reader:s}=this.parts,o=a=>t.hasSnapshot||Mn(a)||s.heads.has(a.stream);(!n.time.isKnown||![...e.queues().values()].flat().every(o))&&await s.probe(Z());let i=n.deadline();for(let a of Rc(
e,t))try{for(let c of a.filter(f=>!ss(f)))await Wu(this.parts,c,Math.max(i,c.lastDeadline+1),t.breaks)}catch(c){t.failures.push(c)}for(let a of Rc(e,t).flat().filter(ss))n.record.change(a,{unanswered:a.
unanswered??ri(this.parts,a.stream)})}async send(e,t){let[{requester:n,reader:s},[o]]=[this.parts,e];if(!o)return[];await s.makeRoomForReceipt(o.stream,Z(),performance.now());let i;try{i=await n.submit(
e.flatMap(({addressed:a})=>a??[]),{signal:Z()},!0)}catch(a){if(!(a instanceof At))throw a;let c=Dm(a.quota.kind,e.length);if(c==="Keep")throw a;return c==="Fail"&&n.record.change(o,{status:{kind:"Over\
Quota",quota:a.quota}}),this.send(e.slice(0,e.length>>1),t)}for(let[a,c]of i.entries())typeof c=="string"?await this.noteRefusal(e[a],c,t):this.parts.spotChecks?.noteReceipt({...c,position:fe(c.position)});
return i.filter(a=>typeof a!="string")}async noteRefusal(e,t,n){let[{record:s},o]=[this.parts.requester,Um(t,x0(this.parts,e,t))];o==="Renew"?(await Wu(this.parts,e,On(e),n),this.parts.hastenOutbox()):
o==="Sign"?s.change(e,{...dr(e),lastDeadline:t==="DeadlineTooFar"?0:e.lastDeadline}):o==="Fail"&&s.change(e,{...t==="NotMember"?{}:dr(e),status:{kind:"Refused",refusal:t},isTold:e.isTold&&t==="NoSuchT\
arget"})}};function b0(r,e){let t=r.findIndex(n=>!e(n));return r.slice(0,t<0?void 0:t)}function Rc(r,{searched:e}){let t=n=>[On(n),n.addressed&&ss(n)?Ir(n.addressed.entry):null];return[...r.queues().values()].
map(n=>{let s=0;return b0(n.slice(0,Math.min(Km(n.map(t)),O.entries)),o=>{let i=s<Jb;return s+=gc(o),i&&!o.isMoot&&(o.landings.length===0||e.has(o.authorHash))})})}var ev=32,tv=32;function Vu({tenures:r}){return r.flatMap(({loss:e,copied:t})=>t===null?[]:[[e,t]])}var v0=R({edition:I,loss:I,start:_,dates:T(le(_,I)),rises:T(le(_,Jo))}),zu=r=>Le({loss:r},0n),as=class r{edition;loss;start;dates;rises;constructor({
edition:e=0,loss:t,start:n,dates:s=[],rises:o=[]}){[this.edition,this.loss,this.start,this.dates,this.rises]=[e,t,n,[...s],[...o]]}noteDelivery(e,t){this.start=et(this.start,e);let n=this.dates.findLastIndex(
([o])=>o<=e),s=this.dates[n];s?.[0]!==e&&(s?.[1]===t&&zr(s[0])===zr(e)?this.dates[n]=[e,t]:this.dates.splice(n+1,0,[e,t]),this.dates.length>ev&&this.dates.splice(this.leastTelling(),1))}leastTelling(){
let e=this.dates.at(-1)?.[1]??0,t=this.dates.slice(2).map(([n,s],o)=>{let[i,a]=this.dates[o],c=Math.floor(Math.abs(s-a)*2**16/(Math.abs(e-a)+1));return zr(i)===zr(n)?c:c+2**48});return t.indexOf(Math.
min(...t))+1}noteRise(e,{commits:t,messages:n}){let s=([a,c])=>a-e||c.commits-t||c.messages-n;if(this.rises.some(a=>s(a)===0n))return;this.rises.splice(this.rises.findLastIndex(a=>s(a)<0n)+1,0,[e,{commits:t,
messages:n}]);let[o,i]=this.rises;o&&i&&this.rises.length>tv&&this.rises.splice(0,2,[i[0],o[1]])}fallTo(e){let[t]=this.rises.splice(this.rises.findLastIndex(([n])=>n<=e)+1);return t&&this.edition++,t}settleShown(e,t){
let n=[{start:0n,end:t.position(0n)},{start:zu(e+1),end:zu(zr(this.dates.at(-1)?.[0]??0n)+1)}].filter(({start:s,end:o})=>this.dates.some(([i])=>s<=i&&i<o));return this.dates=this.dates.filter(([s])=>t.
has(s)),[this.loss,this.edition]=[e,this.edition+1],n}settleUnseen(e){let t=c=>c===0||e.some(([f])=>f===c),n=t(this.loss)?this.loss:0,s=([c,f])=>t(zr(c))&&e.every(([l,u])=>l<=Math.max(zr(c),n)||f<u),o=this.
dates.findIndex(c=>!s(c)),i=o<0?void 0:this.dates.splice(o).at(-1);[this.loss,this.edition]=[e.at(-1)?.[0]??0,this.edition+1];let a=this.dates.at(-1);return i&&{start:a?a[0]+1n:this.start,end:zu(zr(i[0])+
1)}}merged(e){let t=e.edition-this.edition||e.loss-this.loss;if(t!==0)return t>0?new r(e):this;this.start=et(this.start,e.start);for(let n of e.dates)this.noteDelivery(...n);for(let n of e.rises)this.
noteRise(...n);return this}};var rv=1024,ni=class{streams=new Map;left=new Map;trails=new Map;get isResumed(){return this.streams.size+this.left.size>0}get count(){return this.streams.size}get(e){return this.streams.get(e)}progress(e){
return this.streams.get(e)??this.left.get(e)}set(e,t){if(t===this.progress(e)||(this.left.delete(e),t&&!t.isLeft?this.streams.set(e,t):this.streams.delete(e),!t?.isLeft))return;this.left.set(e,t);let[
n]=this.left.keys();if(n&&this.left.size>rv)for(let s of[this.left,this.trails])s.delete(n)}rewind(e,t,n){this.set(e,Xs(this.progress(e),t,n))}mergeTrails(e){for(let[t,n]of e)this.trails.set(t,this.trails.
get(t)?.merged(n)??new as(n))}saved(){return{cursors:[...this.streams],left:[...this.left],trails:[...this.trails]}}},Gu=class extends ni{kept;bases=new Map;handling=null;loss=0;constructor(e){super(),
this.kept=e;let t=e.saved();for(let[n,s]of[...t.left,...t.cursors])this.set(n,s);this.mergeTrails(t.trails)}trailsOf(e,t){return[this.trails,this.kept.trails].map(n=>{let s=n.get(e)??new as({loss:this.
loss,start:t});return n.set(e,s),s})}noteDelivery(e,t){for(let n of t[0]?this.trailsOf(e,t[0].position):[])for(let{position:s,header:o}of t)n.noteDelivery(s,o.time)}confirmLosses(){this.kept.mergeTrails(
this.trails)}move(e,t){this.bases.has(e)||this.bases.set(e,this.progress(e)),this.set(e,t)}confirm(){let{bases:e,handling:t,kept:n}=this;for(let[s,o]of e){let i=t?.stream===s,a=i?Xs(this.progress(s),t.
position):this.progress(s);n.set(s,ju(o,n.progress(s),a)),i?e.set(s,a):e.delete(s)}}rewind(e,t,n){super.rewind(e,t,n),this.bases.has(e)&&this.bases.set(e,Xs(this.bases.get(e),t,n))}},Zs=class{kept=new ni;session=null;isCleared=!1;rewinds=new Map;openSession(){
return this.confirm(),this.isCleared=!1,this.session=new Gu(this.kept),this.session}confirm(){this.session?.confirm()}clear(){[this.kept,this.isCleared]=[new ni,!0]}rewind(e,t,n=t){this.rewinds.set(e,
Xs(this.rewinds.get(e),t,n)??{commits:n,messages:t});for(let s of[this.kept,this.session])s?.rewind(e,t,n)}merge(e){if(this.isCleared)return;let{kept:t}=this;for(let[n,s]of[...e.left.map(([o,i])=>[o,Qo(
i)]),...e.cursors]){let o=this.rewinds.get(n);t.set(n,ju(void 0,t.progress(n),o===void 0?s:Xs(s,o.messages,o.commits)))}t.mergeTrails(e.trails)}saved(){return{...this.kept.saved(),isResumed:this.kept.
isResumed}}};function k0(r,e,t){let{statement:n,verdict:s}=Sn(r,e,t);return x(e.operation.kind==="Homes"&&s?.kind==="Homes"&&s.homes.every(fr),"Shape"),{statement:n,verdict:s}}function S0(r,e,t){let[{operation:n},
{statement:s,verdict:o}]=[e,Sn(r,e,t)];return x(n.kind==="HandOff","Shape"),x(o?.kind==="Handoff"||o?.kind==="Attempt"&&n.attempt===null,"Shape"),{statement:s,verdict:o}}function nv(r){if(!(r instanceof ne&&lr(r.errors).some(e=>it(e,"Unavailable"))))throw r;return{kind:"Problem",value:{kind:"Busy",retry_after_ms:0}}}async function at(r,e,t,n){let s=e.kind==="Reopen",o="\
no answer",i=async c=>{for(let f=1;;f++){let l=await r.call(e,{signal:c,isErrand:s}).then(({first:u})=>u,nv);if(l.kind===t)return l;if(o=l.kind==="Problem"?qs(l.value):new Te("Shape"),l.kind!=="Proble\
m"||l.value.kind!=="Busy")return null;await Dt(Math.min(l.value.retry_after_ms,xn)+Gn(f),c)}},a=await dt(c=>[i(c)],n,Z());if(a)return a;throw o instanceof He||o instanceof rr?o:new ne([new ze(r.addresses.
join(),o)])}var sv=8;async function Lc(r,e,t){for(let n=0n,s=1;;s++)try{return void await at(r,e(n),"Done",t)}catch(o){if(!(o instanceof He&&o.problem.kind==="Overtaken"&&s<sv))throw o;n=o.problem.place}}var ov=2e3,Xu=class extends Error{name="ChainFull";constructor(){super(`the group's chain has ${O.records} records, so its server and its owner can no longer change`)}};function $t({user:r},e){return r.
links.to(e.server,[e])}function Ic({directory:r}){if(!r.authority)throw new ne([]);return r.authority}async function sr({directory:r}){return r.chain??r.locate()}async function Wt(r){let{requester:e,directory:t}=r,
{value:n,hangUp:s}=await e.ask({kind:"Homes"},k0,{signal:Z()});s();let{homes:o,last:i}=n.answer.verdict;t.expect(0,[...t.hints,...o]);let{chain:a}=n;return a.has(i)||(a=await t.locate()),a.has(i)||(a=
await Rn(r,Ic(r))),{chain:a,homes:o}}async function Rn({user:r,directory:e},t,n){let s=n??{kind:"Chain",group:e.group,...e.held};return e.learn((await at(t,s,"Chain",r.timeLimitMs)).value,t.server)}function cs({
key:r},e){if(e.owner!==r.public)throw new Y("NotAllowed");return e}function zt(r,e){let{first:t,phrase:n}=r.key;if(cs(r,e).provisions.owner_key===t.public)return t;if(!n)throw new Qe("NeedsPhrase");return n.
recovery()}function E0({key:r},e){return r.credential&&{certificate:r.credential,signature:r.sign(e)}}function _c({key:r},e){if(!r.certificate)return null;if(!r.phrase)throw new Qe("NeedsPhrase");return{
certificate:r.certificate,signature:r.phrase.recovery().sign(e)}}async function Tn(r,e){let{key:t}=r.user;if(!t.certificate||e.provisions.owner_key!==t.public)return e;if(!t.phrase)throw new Qe("Needs\
Phrase");let n=await ls(r,e,{kind:"OwnerKey",value:t.certificate.recovery});return n.current.record===e.current.record?n:e}function fs({group:r,last:e,records:t}){if(t.length>=O.records)throw new Xu;return{
version:cn,group:r,previous:e}}async function ls(r,e,t,n){let s=zt(r.user,e).signed(v.amendment,{...fs(e),change:t}),o=n?{kind:"Appoint",amendment:s,hint:n}:{kind:"Amend",value:s},i=await Rn(r,Ic(r),o);
return i.last!==e.last&&await si(r),i}async function si({directory:r},e=r.sourceLinks()){let t={kind:"Witness",group:r.group,chain:r.known,statement:null},n=s=>Ct(({signal:o})=>s.call(t,{signal:o}),ov,
Z());await Promise.all(e.filter(({server:s})=>s!==r.chain?.current.server).map(n))}var Yu=2e3;async function oi(r){let{user:e,directory:t}=r,[n,s]=[e.key.certificate?.recovery,t.authority];if(!n||!s||!e.protectsOwnership||t.chain?.provisions.owner_key===n)return;let o=await Rn(r,s);
if(o.provisions.owner_key!==e.key.public)return;if((await ls(r,o,{kind:"OwnerKey",value:n})).provisions.owner_key===e.key.public)throw new Y("StaleChain")}async function Zu(r,{streams:[e]}){!e||!r.user.
key.certificate||(e.member.keys.recovery===null&&await r.requester.presentKey({signal:Z()}),e.member.role==="Owner"&&await oi(r))}async function A0(r,e){r.user.key.certificate&&await dt(()=>[Zu(r,e).catch(
()=>{})],Yu,Z())}var us=class r{requester;of;constructor(e,t){this.requester=e,this.of=t}items(){let[{of:e},t]=[this,this.requester.record.all()];return e==="Outbox"?t.filter(({isPlain:n})=>!n):e==="Removals"?t.filter(
({kind:n,landings:s})=>n==="Removal"&&s.length>0):t.filter(n=>An(n)===An(e))}work(){return this.requester.fates.settle(),this.items().filter(bt).length+this.due().length+Number(this.isUnsure)}get isUnsure(){
let{fates:e,breaks:t}=this.requester;return e.reviewed!==t&&this.items().some(n=>e.of(n)==="Unseen")}due(){return this.items().filter(e=>this.requester.fates.isDue(e))}get isBehind(){return this.due().
length>0||this.of==="Outbox"&&new r(this.requester,"Removals").work()>0}queues(){let{fates:e}=this.requester;e.settle();let[t,n]=[new Map,e.lostCircles()];for(let s of this.items().filter(bt))this.of===
"Outbox"&&!Mn(s)&&n.has(s.stream)||t.get(s.stream)?.push(s)||t.set(s.stream,[s]);return t}};var O0=256,ii=class extends Error{item;name="NotSent";constructor(e){super(e?`the outbox could not send it: ${e.failure??"the group under the new key has it"}`:"the outbox has no such item"),this.item=
e}};function M0(r){let{id:e,stream:t,authorHash:n,status:s}=r,[o,i]=[bt(r)||os(r)?vt(r):null,s.kind==="Lost"&&!os(r)],a={id:e,stream:t,authorHash:n,content:o,position:null,failure:null,isNeedless:i};return r.
isPlain||s.kind==="Discarded"?[]:s.kind==="Waiting"?[{...a,status:"Waiting"}]:s.kind==="Sent"?[{...a,status:"Sent",position:s.position}]:[{...a,status:"Failed",failure:s.kind==="Refused"?s.refusal:s.kind}]}
var Cc=class{parts;courier;repeats;problem=null;saved;scope;listeners=new Set;isTelling=!1;isClosed=!1;isInUse=!1;pause=null;constructor(e,t,n){this.parts=e,this.courier=t,this.repeats=n,[this.saved,this.
scope]=[e.requester.record,new us(e.requester,"Outbox")],this.saved.changed=()=>this.changed()}async add(e,t,n){if(!Je(e,O0))throw new RangeError(`an id has at most ${O0} bytes`);if(/\p{Cs}/u.test(e))
throw new RangeError("an id must not hold half of a surrogate pair");if(!Us(n))throw new RangeError("the content is beyond the protocol's limits");if(qt(n)||Kt(n))throw new RangeError("that content is\
 signed for the stream as it is now, so `write` it");let s=this.saved.get(e);if(s?.status.kind==="Refused"&&s.landings.length>0&&this.saved.change(s,{status:{kind:"Waiting"}}),!s){let o=Gs(Lt(16),n,this.
parts.requester.deadline()),i=rc(this.parts.user.key,this.parts.directory.group,t,n,En,void 0,o),a=Ne(xt,se(xt,i));vc(this.saved,a.entry),this.saved.add(e,a)}this.wake(),await this.parts.keeper.persist()}async addText(e,t,n){
return this.add(e,t,{kind:"Message",content_type:"text/plain",body:wr(n)})}async createCircle(e,t,n="SinceJoin"){return await this.add(e,Ee,{kind:"Create",name:t,history:n,profile:{name:"",home:null}}),
(await this.landed(e).catch(o=>{if(o instanceof ii&&o.item?.failure==="Lost")return o.item;throw o})).stream}landed(e){return new Promise((t,n)=>{let s=()=>{let i=this.get(e);i?.status==="Waiting"&&this.
isInUse||(o(),i?.status==="Sent"?t(i):n(new ii(i)))},o=this.onChange(s);this.isInUse=!0,s(),this.start()})}get(e){let t=this.saved.get(e);return t&&M0(t)[0]}items(){return this.saved.all().flatMap(M0)}onChange(e){
return this.listeners.add(e),()=>this.listeners.delete(e)}async retry(e){let[t,n]=[this.saved.get(e),this.get(e)];if(!t||!n||n.failure&&!n.content)throw new ii(n);return n.failure&&this.saved.change(t,
{...n.failure==="Unknown"?dr(t):{},status:{kind:"Waiting"}}),this.wake(),this.parts.keeper.persist()}discard(e){let t=this.saved.get(e);return t&&this.saved.change(t,pc),this.parts.keeper.persist()}wake(){
this.isInUse=!0,this.hasten()}hasten(){this.pause?.abort(),this.start()}close(){this.isClosed=!0,this.pause?.abort()}handOn(e){[e.isInUse,this.isInUse]=[this.isInUse,!1],this.changed(),this.pause?.abort()}start(){
this.pause||!this.isInUse||(this.pause=new AbortController,queueMicrotask(()=>{this.run()}))}async run(){let e=()=>this.scope.work()+this.repeats.removals.work();for(let t=0;e()>0&&this.isInUse&&!this.
isClosed;){this.pause=new AbortController;let n=this.saved.all().filter(bt);this.problem=await this.round().then(()=>null,o=>o),this.changed(),n.some(o=>this.saved.latest(o)?.status.kind!=="Waiting")||
e()===0?t=0:await $a(++t,this.pause.signal)}this.pause=null}async round(){await this.repeats.restoreRemovals(),this.scope.work()>0&&await this.courier.round(this.scope)}changed(){this.isTelling||(this.
isTelling=!0,queueMicrotask(()=>{this.isTelling=!1;for(let e of this.listeners)e()}))}};var iv={BelowFloor:"is from before you last joined, and holds no message or name of yours",Lost:"was lost when the group went on from a copy",PastHead:"is past the stream's head",Withheld:"has been pu\
rged already",NoMessage:"holds no message, name or topic",NotOwn:"was written by someone else"},Ju=class extends Error{position;reason;name="NotRetracted";constructor(e,t){super(`nothing was retracted\
: position ${e} ${iv[t]}`),this.position=e,this.reason=t}};async function Qu(r,e,t,n){Ec(e.record,t,u=>u===n);let{page:s,member:o,state:i,numbering:a}=await r.read(t,{kind:"From",start:n,count:1}),c=e.
fates.moved(t,n,a);if(c!==void 0)return Qu(r,e,t,c);let f=u=>new Ju(n,u);if(n<o.floor){let[u]=await r.own(t,a.index(n));if(!u||a.position(u[0])!==n)throw f("BelowFloor");return{kind:"Retract",position:n,
salt_hash:u[1]}}if(s[0]?.position!==n)throw f(n>a.position(i.head.position)?"PastHead":"Lost");let{entry:l}=s[0];if(!l||Zn(l))throw f("Withheld");if(l.content.kind!=="Message"&&!l.annex.covers.some(Boolean))
throw f("NoMessage");if(l.author!==e.userKey)throw f("NotOwn");return{kind:"Retract",position:n,salt_hash:v.salt(l.salt)}}function Bc(r,e,t){let[{content:n,annex:s},o]=[e,xc(r.rules,e)],[i,[a,c]]=[s.covers[0],r.namings],[f,l]=[i?{position:t,cover:i}:null,n.kind==="Set"?n.value.kind:null],u=o===r.rules?r:{...r,rules:o};switch((n.
kind==="Create"||l==="Name")&&(u={...u,namings:[f,c]}),l==="Topic"&&(u={...u,namings:[a,f]}),a&&Wo(n,a.position)&&(u={...u,name:"",namings:[null,c]}),c&&Wo(n,c.position)&&(u={...u,topic:"",namings:[u.
namings[0],null]}),n.kind){case"Create":return R0({...u,name:n.name},{kind:"History",value:n.history},t);case"Set":return R0(u,n.value,t);case"Seal":return{...u,seal:t};case"Upgrade":return{...u,format:u.
format+1};case"Loss":{let h=[...u.losses,n.first_lost];return x(h.length<=O.records,"Settings"),{...u,format:Math.max(u.format,lt),seal:null,losses:h}}case"Close":return{...u,closed:n.value};default:return u}}
function R0(r,e,t){switch(e.kind){case"Name":return{...r,name:e.value};case"Topic":return{...r,topic:e.value};case"History":return{...r,full_since:e.value==="Full"?r.full_since??t:null};case"Retention\
S":return{...r,retention_s:e.value};case"KeysOpen":return{...r,keys_open:e.value};case"Rule":return r;case"Key":{let n=new Map(r.keys);return e.value?n.set(e.name,e.value):n.delete(e.name),x(qp(n),"Se\
ttings"),{...r,keys:n}}}}function T0(r,{recovery:e,number:t}){return{recovery:v.appointment([r,e]).slice(0,32),number:t}}function av({author:r,annex:{signer:e}},t,n,s){let o={recovery:e.kind==="Appointing"?e.value:null,number:0},
i=e.kind==="Certified"?T0(r,e.value):o;return{role:"Member",joined:t,joined_at:n,floor:s,profile:{name:"",home:null},demoted:null,naming:null,keys:i}}function cv(r,e,t,n,s){let[{author:o,content:i,annex:a},
c]=[t,kn(t)],f=(u,h)=>{let d=r.get(u);d&&r.set(u,{...d,...h(d)})};c&&r.delete(c),(i.kind==="Join"||i.kind==="Accept"||i.kind==="Add")&&r.set(i.kind==="Add"?i.user:o,av(t,n,s,e.full_since??n));let l=a.
covers[0]?{position:n,cover:a.covers[0]}:null;switch(i.kind){case"Join":case"SetProfile":f(o,()=>({profile:i.kind==="Join"?i.profile:i.value,naming:l}));break;case"SetName":f(o,({profile:u})=>({profile:{
...u,name:i.value},naming:l}));break;case"SetHome":f(o,({profile:u})=>({profile:{...u,home:i.value}}));break;case"Certify":f(i.user,({profile:u})=>({keys:T0(i.user,i.certificate),...i.certificate.number>
0&&{demoted:n,profile:{...u,home:null}}}));break;case"Close":f(i.value.user,()=>({demoted:n}));break;case"SetRole":f(i.user,({demoted:u})=>({role:i.role,demoted:i.role==="Member"&&t.version>yr?n:u}));
break;case"PassOwnership":f(o,()=>({role:"Moderator"})),f(i.user,()=>({role:"Owner"}))}}function L0(r,e,t){let n=e;for(let{entry:o,index:i,header:a}of t)o&&(n=Bc(n,o,i),cv(r,n,o,i,a.time));let s=new Set(
t.flatMap(({entry:o})=>o?Iu(o.content):[]));for(let[o,i]of r)i.naming&&s.has(i.naming.position)&&r.set(o,{...i,profile:{...i.profile,name:""},naming:null})}function I0(r){let e=v.mapLeaf(xr),t=(s,o)=>{
if(s.length<2)return s[0]?.leaf??Ee;let i=a=>t(s.filter(({path:c})=>(c>>o&1n)===a),o-1n);return v.mapBranch([i(0n),i(1n)])},n=[...r].map(([s,o])=>({path:BigInt(`0x${v.mapPath(s)}`),leaf:e([s,Jn(o)])}));
return t(n,255n)}async function eh(r,e,t){let[n,s,o]=[await r.read(t,Bt(0)),new Map,[]];for await(let{rows:u}of e.list(t,"Roster",Z()))for(let h of u)s.set(...h);let{state:i,numbering:a}=await r.read(t,Bt(0));if(a.parting(
n.numbering)!==null)return eh(r,e,t);let[c,f]=[n.state.tip.tree.size,i.tip.tree.size];for await(let u of r.pages(t,a.position(c),a.position(f)))o.push(...u);if(BigInt(o.length)!==f-c)throw new Y("NoAc\
cess");if(L0(s,n.state.settings,o),I0(s)!==i.tip.roots.roster)throw new ne([new ze("the group's authority",new Te("Rows"))]);return{head:{...i.head,position:a.position(i.head.position)},members:new Map(
[...s].map(([u,h])=>[u,Ws(h,a)]))}}var Nc=class{addHint(e){if(!fr(e))throw new RangeError("a hint has 1 to 8 addresses, each as host:port");this.parts.directory.expect(0,[e])}learn(e){return this.parts.directory.learn(e)}async time(){let{
requester:e}=this.parts;return e.time.isKnown||await e.learnTime(Z()),e.time.guess()}async member(e,t){return(await this.members(e,[t])).get(t)??null}roster(e){return eh(this,this.parts.reader,e)}async create(e){
let[{user:t},[n]]=[this.parts,(await sr(this.parts)).records],s=n?.kind==="Genesis"&&sc(n.charter.value.salt)||"SinceJoin",o={name:t.name,home:t.home?.server??null};await this.write(this.id,{kind:"Cre\
ate",name:e,history:s,profile:o}).catch(async i=>{if(!(i instanceof Y&&i.refusal==="NoAccess")||(await this.snapshot()).streams.length===0)throw i}),await oi(this.parts).catch(()=>{})}async createCircle(e,t="\
SinceJoin"){let{entry:n}=await this.sign(Ee,{kind:"Create",name:e,history:t,profile:{name:"",home:null}}),s={stream:Qn(this.id,n),entry:n},[o]=await this.submit([s]);if(typeof o=="string")throw Mr(s,o);
return s.stream}async invite(e=[this.id],t={}){let{validForS:n=7*86400,uses:s=null}=t;if(e.length<1||e.length>O.entries)throw new RangeError(`a link invites to 1 to ${O.entries} streams`);if(!(n>0&&(s??
1)>0))throw new RangeError("validForS and uses must be more than 0");let o=Wt(this.parts),i=o.then(async()=>Math.min(await this.time()+Math.ceil(n),2**32-1)),c=[...new Set(e)].sort((h,d)=>+(d===this.id)-
+(h===this.id)).map(h=>[h,new St]),f=c[0]?.[1].public,l=c.map(([h,{public:d}])=>{let p=i.then(g=>({kind:"Invite",key:d,terms:{expires:g,uses:s}}));return s!==null&&f&&d!==f?this.writer.writeTied(h,f,p):
this.writer.writeOnceKnown(h,p)}),u=(await Promise.allSettled(l)).filter(h=>h.status==="rejected");if(u[0])throw u.length<l.length?new Wn(u[0].reason):u[0].reason;return _0(this.parts,await o,c.map(([
h,d])=>[h,d.exportSeed()]))}async link(e){return _0(this.parts,await Wt(this.parts),e)}revoke(e,t){return this.write(e,{kind:"Revoke",key:t})}pauseInvite(e,t,n){return this.write(e,{kind:"PauseInvite",
key:t,is_paused:n})}rateInvite(e,t,n){return this.write(e,{kind:"RateInvite",key:t,per_minute:n})}add(e,t){return this.write(e,{kind:"Offer",user:t})}accept(e){return this.write(e,{kind:"Accept"})}decline(e){
return this.write(e,{kind:"Decline"})}leave(e){return this.write(e,{kind:"Leave"})}send(e,t,n){return this.write(e,{kind:"Message",content_type:t,body:n})}async retract(e,t){return this.writer.writeOnceKnown(
e,Qu(this,this.parts.requester,e,t))}purge(e,t){return this.write(e,{kind:"Purge",ranges:t})}kick(e,t){return this.write(e,{kind:"Kick",user:t})}ban(e,t){return this.write(e,{kind:"Ban",user:t})}unban(e,t){
return this.write(e,{kind:"Unban",user:t})}setRole(e,t,n){return this.write(e,{kind:"SetRole",user:t,role:n})}set(e,t){return this.write(e,{kind:"Set",value:t})}setName(e){return this.write(this.id,{kind:"\
SetName",value:e})}setHome(){return this.write(this.id,{kind:"SetHome",value:this.parts.user.home?.server??null})}setProfile(e){return this.write(this.id,{kind:"SetProfile",value:e})}};function _0({user:r,
directory:e},{chain:t,homes:n},s){let{group:o,current:i,last:a}=t,f=[e.card?.value.hint??e.hints.find(({server:u})=>u===i.server)??[],r.homeHint??[],n].flat(),l=f.filter((u,h)=>f.findIndex(({server:d})=>d===
u.server)===h);return Ca({group:o,tenure:i.number,hints:l.slice(0,O.hints),invites:s,last:a,web:e.card?.value.web??null})}var Hc={alone:1e4,relayed:6e5};function fv({purpose:r,is_relayed:e,answered_ago:t},{standing:n,failing_for:s}){let{alone:o,relayed:i}=Hc;return n==="Home"||n==="Authority"||r==="Upkeep"&&(t??1/0)<i?null:
r==="FirstCheck"?o:r==="Check"?Math.min(Math.max(s??i,o),i):e?n==="Former"?null:i:o}function C0(r,e){let[t,n]=[fv(r,e),e.asked_ago??1/0];return t===null||n<t/2?"No":n<t?"Soon":r.is_relayed&&["FirstChe\
ck","Check"].includes(r.purpose)?"One":"Now"}function B0(r,e){let t=e-r*1e3;return Math.abs(t)<Hc.alone?Math.max(t,0):null}function N0({witness:r,time:e,record:t,path:n,signature:s},o){let i=(c,f)=>v.vouchNode(c<f?[c,f]:[f,c]),a=n.reduce(i,v.vouchLeaf(t));return o.has(t)?[r,v.vouch({witness:r,time:e,root:a}),s]:null}var Pc=class{last=null;set(e){this.last={time:e,steadyMs:performance.now(),wallMs:Date.now()}}get isKnown(){let{last:e}=this;if(!e)return!1;let[t,n]=[Date.now()-e.wallMs,performance.now()-e.steadyMs];
return n<6e4&&Math.abs(t-n)<1e4}guess(){let{last:e}=this;return e?Math.floor(e.time+(performance.now()-e.steadyMs)/1e3):Uc()}};function Uc(){return Math.min(Math.max(Math.floor(Date.now()/1e3),0),2**31)}var lv=1e3,H0=["Soon","One","Now"],uv=1e4,P0={least:30,most:3600},U0=R({first:I,last:I});function D0({first:r,last:e}){return Math.min(Math.max(e-r,P0.least),P0.most)}function hv(r,e){return{first:r?Math.
max(r.first,e-2*D0(r)):e,last:e}}function dv(r){let e=Uc()-r.last;return e>=0&&e<D0(r)}var ai=class{steadyMs;wallMs;constructor(e=0){[this.steadyMs,this.wallMs]=[performance.now()-e,Date.now()-e]}get elapsedMs(){
return Math.max(performance.now()-this.steadyMs,Math.abs(Date.now()-this.wallMs))}},Dc=class{user;directory;hasTakenVouch=!1;asked=new WeakMap;answered=null;constructor(e,t){this.user=e,this.directory=
t}wanted(e,t){let{card:n,held:s}=this.directory,i=(this.user.vouches?this.sourcesDue(e,t,H0):[]).map(({server:a})=>a).slice(0,na);return e==="Direct"?{witnesses:i,held:[s.known,n?.value.serial??0n]}:i.
length>0?{witnesses:i,held:null}:null}askAhead(e,t){this.user.vouches||this.ask(e,t)}async takeStaples(e,t,n,s){let{directory:o}=this;try{s.chain&&t==="Direct"&&o.learn(s.chain,e.server)}catch{}let{chain:i}=o;
if(!i||!this.user.vouches)return;let a=this.sourcesDue(t,n,H0).flatMap(c=>{let f=s.vouches.find(({witness:h})=>h===c.server),l=f?B0(f.time,Date.now()):null;if(!f||l===null||l>=(this.asked.get(c)?.at.elapsedMs??
1/0))return[];let u=N0(f,i);return u?[{source:c,ageMs:l,claim:u}]:[]});if(!(a.length===0||!await Aa(a.map(({claim:c})=>c)))){for(let{source:c,ageMs:f}of a)this.heard(c,f);this.hasTakenVouch=!0}}async wait(e,t,n,s){
this.ask(e,t);let o=this.directory.sourceLinks().flatMap(c=>{let f=this.asked.get(c);return f?.awaited?[{server:c.server,asked:f}]:[]});o.length>0&&await bn(Promise.all(o.map(({asked:c})=>c.awaited)),
Math.min(lv,n/2),s);let[{silences:i},a]=[this.directory,Uc()];for(let{server:c,asked:f}of o.filter(({asked:l})=>l.awaited))f.awaited=null,i.set(c,hv(i.get(c),a));this.answered=new ai}heard(e,t){this.asked.
set(e,{at:new ai(t),isSilent:!1,failingSince:null,awaited:null}),this.directory.silences.delete(e.server)}sourcesDue(e,t,n){let{directory:s}=this,[o,i]=[s.usable,this.user.home?.server??null],a=e==="H\
ome"&&s.isRelay(i),c={purpose:t,is_relayed:a,answered_ago:this.answered?.elapsedMs??null},f=l=>l===i?"Home":l===o?.current.server?"Authority":o?.tenures.some(u=>u.server===l)?"Former":"Other";return[...new Set(
s.sourceLinks())].filter(l=>{let u=this.asked.get(l),h=u?.failingSince?u.failingSince.elapsedMs-u.at.elapsedMs:null,d=u?.at.elapsedMs??null;return n.includes(C0(c,{standing:f(l.server),asked_ago:d,failing_for:h}))})}ask(e,t){
if(!this.directory.usable)return;let n=this.sourcesDue(e,t,["One"]),s=n.splice(Math.floor(Math.random()*n.length),1);for(let o of[...this.sourcesDue(e,t,["Now"]),...s])this.question(o)}question(e){let{
directory:t}=this,[n,s]=[this.asked.get(e),t.silences.get(e.server)],o={at:new ai,isSilent:!0,failingSince:n?.failingSince??null,awaited:null},a=Ct(c=>t.ask(e,{...c,isErrand:!1,isUrgent:!0}),uv,Z(),e).
then(({outcome:c})=>{[o.isSilent,o.awaited]=[c==="Silent",null],o.failingSince=c==="Answered"?null:o.failingSince??o.at,c==="Answered"&&t.silences.delete(e.server),e.server!==t.chain?.current.server&&
e.disconnect()});!n?.isSilent&&!(s&&dv(s))&&(o.awaited=a),this.asked.set(e,o)}};var ci=1024,pv={Message:256,Removal:1024,Other:256,Unlanded:256},mv=262144,F0=R({items:T(Wm),madeWay:_}),Js=class{byKey=new Map;madeWay=0n;end=0n;base=new Set;changed=()=>{};all(){return[...this.byKey.
values()]}get(e){return this.latest({isPlain:!1,id:e})}latest(e){return this.byKey.get(An(e))}find(e){for(let t of this.byKey.values())if(t.authorHash===e)return t}add(e,t){let n=this.all().filter(({isPlain:s})=>!s);
if(n.filter(bt).length>=ci)throw new RangeError(`${ci} entries are waiting in the outbox already`);if(n.filter(os).length>=ci)throw new RangeError(`${ci} items of the outbox have failed; retry or disc\
ard some`);this.push(mc(e,t)),this.trim()}push(e){let t={...e,number:this.end++};return this.byKey.set(An(t),t),this.changed(),t}change(e,t){let n=Object.entries(t).some(([i,a])=>e[i]!==a);if(this.latest(
e)!==e||!n)return;let s={...e,...t},o=s.signings+Number(bt(e)&&os(s));this.byKey.set(An(e),{...s,signings:o,changes:o>e.signings?0:e.changes+1}),this.changed()}changeAll(e){for(let t of this.byKey.values()){
let n=e(t);n&&this.change(t,n)}}saved(){return{items:this.all(),madeWay:this.madeWay}}noteStored(e){this.base=new Set(e.map(({authorHash:t})=>t))}merge({items:e,madeWay:t}){let[n,s]=[this.all(),new Map(
e.map(i=>[An(i),i]))],o=yt((e.at(-1)?.number??-1n)+1n,t);for(let[i,a]of this.byKey){let c=s.get(i);c?s.set(i,Gm(a,c)):this.base.has(a.authorHash)?a.number>=t&&s.set(i,a):(s.set(i,a.number<o?{...a,number:o}:
a),o=yt(a.number,o)+1n)}this.noteStored(e),this.byKey=new Map([...s].sort(([,i],[,a])=>Number(i.number-a.number))),[this.madeWay,this.end]=[yt(this.madeWay,t),yt(this.end,o)],this.trim(),(n.length!==this.
byKey.size||this.all().some((i,a)=>i!==n[a]))&&this.changed()}trim(){let e=new Map,t=0;for(let[n,s]of[...this.byKey].reverse()){if(t+=+!s.isPlain,!s.isPlain&&(bt(s)||os(s)))continue;let[o,i]=[s.landings.
length>0?s.kind:"Unlanded",gc(s)],a=e.get(o)??{count:0,bytes:0};e.set(o,a),a.bytes+=i;let c=++a.count>pv[o];(s.isPlain?c:t>ci)?(this.madeWay=yt(this.madeWay,s.number+1n),this.byKey.delete(n)):s.addressed&&
(c||i>0&&a.bytes>mv)&&this.byKey.set(n,{...s,...ns})}}};var gv=R({record:S,position:_,time:I,addressed:xt,bytes:I}),q0=R({own:T(gv),outbox:T(R(Pu))});function j0({record:r,position:e,time:t,addressed:n}){return{position:e,time:t,stream:n.stream,record:r}}function K0({
own:r,outbox:e}){let[t,n]=[new Js,new Map(r.map(s=>[jt(s.addressed.entry),s]))];for(let s of e){let[{status:o,stream:i},a]=[s,n.get(s.authorHash)],c=o.kind==="Discarded"?null:s.addressed??a?.addressed??
null,f=a?[j0(a)]:[];o.kind==="Sent"&&(f=Zo(f,{position:o.position,time:a?.time??s.lastDeadline,stream:i,record:o.record}));let l=s.addressed?.entry.deadline?s.since:null,u=c?Yo(c.entry.content):"Messa\
ge";t.push({...s,...Uu,isPlain:!1,kind:u,addressed:c,landings:f,unanswered:l})}for(let s of r)ei(t,s.addressed,j0(s));return t.saved()}var $0=6,W0={group:S,chain:Tt,hints:T(Ye)},z0={...W0,heads:T($o),receipts:T($o),cursors:T(le(S,Jo))},V0={...z0,isResumed:Be,left:T(le(S,_))},G0={...V0,own:T(S),statements:T(ce(vr)),unused:I,silences:T(
le(C,U0))},X0={...G0,left:T(le(S,Jo)),losses:pm},Y0=R({...X0,record:F0,markers:T(Po),trails:T(le(S,v0))}),wv=R({...X0,lists:q0,markers:T(Po)}),yv=R(G0),xv={numberings:[],aside:[]},bv=R(V0),vv=R(z0),kv=R(
{...W0,heads:T(ln),cursors:T(le(S,_))});function fi({heads:r,receipts:e,own:t,statements:n}){let s=new Map(n.flatMap(a=>hr(a).map(({id:c})=>[`${a.value.tenure} ${c}`,a]))),o=new Set(t),i=a=>({...a,isOwn:o.
has(a.id),statement:s.get(`${a.tenure} ${a.id}`)});return{heads:r.map(i),receipts:e.map(i)}}function Z0(r){return Ds.encode(se(le(pt,Y0),[$0,{...r,unused:0}]))}function rh(r){try{let e=Ds.decode(r.trim());
if(e[0]===$0)return Ne(Y0,e.subarray(1));if(e[0]===5){let{lists:t,...n}=Ne(wv,e.subarray(1));return{...n,record:K0(t),trails:[]}}if(e[0]===4)return J0(Ne(yv,e.subarray(1)));if(e[0]===3)return th(Ne(bv,
e.subarray(1)));if(e[0]===2){let t=Ne(vv,e.subarray(1));return th({...t,isResumed:t.cursors.length>0,left:[]})}if(e[0]===1){let t=Ne(kv,e.subarray(1)),n=t.chain.records.filter(({kind:i})=>i==="Handoff").
length,s=t.heads.map(i=>({...i,tenure:n})),o=Q0(t.cursors);return th({...t,heads:s,receipts:[],cursors:o,isResumed:o.length>0,left:[]})}}catch{}throw new RangeError("this is not a saved group, or it i\
s from another version")}function th(r){return J0({...r,own:r.receipts.map(({id:e})=>e),statements:[],silences:[],unused:0})}function J0(r){return{...r,left:Q0(r.left),losses:xv,record:{items:[],madeWay:0n},
markers:[],trails:[]}}function Q0(r){return r.map(([e,t])=>[e,pr(t)])}var eg=72,Sv=O.deadlineS-60;function tg({homeHint:r},e){let t=[...r?[r]:[],...e.filter(({server:n})=>n!==r?.server)];return{heads:[],homes:t.slice(0,O.mandateHomes),statements:[]}}async function rg(r,e,t){
let{requester:n,reader:s,directory:o}=r,{value:i,hangUp:a}=await n.ask({kind:"Heads"},Vs,{signal:Z()});a();let{heads:c,receipts:f}=fi(s.saved()),l=f.toSorted((m,y)=>(y.statement?.value.time??0)-(m.statement?.
value.time??0)),u=[...c,...l].filter(m=>m.tenure===t&&m.id!==Ee),[h,d]=[[],new Set],p=O.mandateHeads*eg;for(let{stream:m,statement:y}of[{stream:o.group,statement:i.answer.statement},...u]){if(y?.value.
tenure!==t||d.has(m))continue;let[w,{length:k}]=[Ev(y.value,n.time.guess()),se(ce(vr),y)];if(!(!w.includes(m)||k>p)){p-=k;for(let b of w)d.add(b);if(h.push(y)===O.mandateStatements)break}}let g=new Set(
h.flatMap(hr).map(({id:m})=>m));return{...e,statements:h,heads:u.filter(({id:m})=>!g.has(m)).slice(0,p/eg)}}function Ev({heads:r,verdicts:e,request:t,tenure:n,time:s},o){let i=t?r.map(({stream:c})=>({
stream:c,time:s})):[],a=e.flatMap(c=>c.kind==="Committed"&&c.value.tenure===n?[c.value]:[]);return[...i,...a].filter(c=>o<=c.time+Sv).map(({stream:c})=>c)}var Fc=5e3,Av=1024;async function li(r,e,t){try{return await t()}catch(n){if(n instanceof ne&&await nh(r,e))return t();throw n}}async function nh(r,e){let t=r.directory.chain?.current;return t?.server===
e.server&&oh(r,t.number,e,Z())}async function sg(r,e,t){let n=i=>r.requester.learnTime(i),s=async i=>{await oh(r,e,t,i).catch(()=>!1)||await sh(r,e,t,i)},o=i=>[n(i),s(i).then(()=>n(i))];await li(r,t,()=>dt(
o,1/0,Z()))}async function sh(r,e,t,n){do await Dt(Fc,n);while(!await oh(r,e,t,n))}async function oh(r,e,t,n){let{user:s,directory:o}=r,i=o.chain?.tenures[e-1]?.server;if(!i)return!1;let a=s.cards.get(
i)?.value,c=[...a?[{...a.hint,web:a.web}]:[],...o.savedHints],f=null;for(let l=0;l<Av;l++){let u=await ng(r,$t(r,t),e,f,n);if(u?.kind==="Chain")return o.learn(u.value,t.server).tenures[e]?.server===t.
server;if(u?.kind!=="Parcel")break;let h=await ng(r,s.links.to(i,c),e-1,u.value,n);if(h?.kind!=="Parcel")break;f=h.value}return!1}async function ng(r,e,t,n,s){let o=await sr(r),i={server:e.server,group:o.
group,tenure:t,parcel:n},a={kind:"Deliver",value:zt(r.user,o).signed(v.delivery,i)};return(await dt(f=>[e.call(a,{signal:f}).catch(()=>null)],r.user.timeLimitMs+Fc,s))?.first??null}function ve(r,e){return r<<e|r>>>32-e}function ih(r,e,t,n,s){let o=Dl(r,e,!1);if(e&&(hn(o,t)||hn(o,n)))throw new RangeError("output overlapping key or nonce is not supported");if(e&&s&&hn(o,s))throw new RangeError("output overlapping AAD \
is not supported");return o}var og=4194304,Nt=1/4194304,Ov=1/4294967296;function ig(r,e){let t=0;for(let o=0;o<5;o++){let i=r[e+o]+t;t=Math.floor(i*Nt),r[e+o]=i-t*og}let n=r[e+5]+t;t=Math.floor(n/1048576),r[e+5]=n-t*1048576;let s=r[e]+t*5;t=Math.floor(s*Nt),r[e]=s-t*og;for(let o=1;o<
5;o++){let i=r[e+o]+t;t=i>>>22,r[e+o]=i&4194303}n=r[e+5]+t,t=n>>>20,r[e+5]=n&1048575,s=r[e]+t*5,t=s>>>22,r[e]=s&4194303,r[e+1]+=t}function Mv(r){let e=r[6],t=r[7],n=r[8],s=r[9],o=r[10],i=r[11],a=20*t,
c=20*n,f=20*s,l=20*o,u=20*i;r[12]=e*e+t*u+n*l+s*f+o*c+i*a,r[13]=e*t+t*e+n*u+s*l+o*f+i*c,r[14]=e*n+t*t+n*e+s*u+o*l+i*f,r[15]=e*s+t*n+n*t+s*e+o*u+i*l,r[16]=e*o+t*s+n*n+s*t+o*e+i*u,r[17]=e*i+t*o+n*s+s*n+
o*t+i*e,ig(r,12)}function ah(r,e,t){let n=r[0],s=r[1],o=r[2],i=r[3],a=r[4],c=r[5],f=r[6],l=r[7],u=r[8],h=r[9],d=r[10],p=r[11],g=r[12],m=r[13],y=r[14],w=r[15],k=r[16],b=r[17],E=20*l,M=20*u,U=20*h,L=20*
d,J=20*p,j=20*m,F=20*y,Q=20*w,q=20*k,K=20*b;for(let $=0;$<t;$+=8){let A=e[$],N=e[$+1],D=e[$+2],X=e[$+3],oe=e[$+4],ie=e[$+5],te=e[$+6],be=e[$+7];n+=A&4194303,s+=(A>>>22|N<<10)&4194303,o+=(N>>>12|D<<20)&
4194303,i+=D>>>2&4194303,a+=(D>>>24|X<<8)&4194303,c+=X>>>14|262144;let Pe=oe&4194303,Ie=(oe>>>22|ie<<10)&4194303,Fe=(ie>>>12|te<<20)&4194303,Ge=te>>>2&4194303,ft=(te>>>24|be<<8)&4194303,rt=be>>>14|262144,
Ht=n*g+s*K+o*q+i*Q+a*F+c*j+Pe*f+Ie*J+Fe*L+Ge*U+ft*M+rt*E,Br=n*m+s*g+o*K+i*q+a*Q+c*F+Pe*l+Ie*f+Fe*J+Ge*L+ft*U+rt*M,on=n*y+s*m+o*g+i*K+a*q+c*Q+Pe*u+Ie*l+Fe*f+Ge*J+ft*L+rt*U,Cn=n*w+s*y+o*m+i*g+a*K+c*q+Pe*
h+Ie*u+Fe*l+Ge*f+ft*J+rt*L,ws=n*k+s*w+o*y+i*m+a*g+c*K+Pe*d+Ie*h+Fe*u+Ge*l+ft*f+rt*J,ys=n*b+s*k+o*w+i*y+a*m+c*g+Pe*p+Ie*d+Fe*h+Ge*u+ft*l+rt*f,xs=Ht*Nt|0,bs=Br*Nt|0,vs=on*Nt|0,ks=Cn*Nt|0,el=ws*Nt|0,tl=ys*
Nt|0,Oi=(Ht&4194303)+tl*20,Mi=(Br&4194303)+xs,Ri=(on&4194303)+bs,Bn=(Cn&4194303)+vs,ke=(ws&4194303)+ks,Se=(ys&4194303)+el;n=(Oi&4194303)+(Se>>>22)*20,s=(Mi&4194303)+(Oi>>>22),o=(Ri&4194303)+(Mi>>>22),
i=(Bn&4194303)+(Ri>>>22),a=(ke&4194303)+(Bn>>>22),c=(Se&4194303)+(ke>>>22)}r[0]=n,r[1]=s,r[2]=o,r[3]=i,r[4]=a,r[5]=c}function jc(r,e,t,n,s,o=262144){let i=r[6],a=r[7],c=r[8],f=r[9],l=r[10],u=r[11],h=20*
a,d=20*c,p=20*f,g=20*l,m=20*u,y=r[0]+(e&4194303),w=r[1]+((e>>>22|t<<10)&4194303),k=r[2]+((t>>>12|n<<20)&4194303),b=r[3]+(n>>>2&4194303),E=r[4]+((n>>>24|s<<8)&4194303),M=r[5]+(s>>>14|o),U=y*i+w*m+k*g+b*
p+E*d+M*h,L=y*a+w*i+k*m+b*g+E*p+M*d,J=y*c+w*a+k*i+b*m+E*g+M*p,j=y*f+w*c+k*a+b*i+E*m+M*g,F=y*l+w*f+k*c+b*a+E*i+M*m,Q=y*u+w*l+k*f+b*c+E*a+M*i,q=U*Nt|0,K=L*Nt|0,$=J*Nt|0,A=j*Nt|0,N=F*Nt|0,D=Q*Nt|0,X=(U&4194303)+
D*20,oe=(L&4194303)+q,ie=(J&4194303)+K,te=(j&4194303)+$,be=(F&4194303)+A,Pe=(Q&4194303)+N;r[0]=(X&4194303)+(Pe>>>22)*20,r[1]=(oe&4194303)+(X>>>22),r[2]=(ie&4194303)+(oe>>>22),r[3]=(te&4194303)+(ie>>>22),
r[4]=(be&4194303)+(te>>>22),r[5]=(Pe&4194303)+(be>>>22)}function ch(r,e,t,n,s,o){e&=268435455,t&=268435452,n&=268435452,s&=268435452,r.fill(0,0,6),r[6]=e&4194303,r[7]=(e>>>22|t<<10)&4194303,r[8]=(t>>>
12|n<<20)&4194303,r[9]=n>>>2&4194303,r[10]=(n>>>24|s<<8)&4194303,r[11]=s>>>14,o&&Mv(r)}function ag(r,e,t,n){ig(r,0);let s=r[0],o=r[1],i=r[2],a=r[3],c=r[4],f=r[5],l=s+5,u=l>>>22;l&=4194303;let h=o+u;u=
h>>>22,h&=4194303;let d=i+u;u=d>>>22,d&=4194303;let p=a+u;u=p>>>22,p&=4194303;let g=c+u;u=g>>>22,g&=4194303;let m=f+u;u=m>>>20,m&=1048575;let y=-u,w=~y;s=s&w|l&y,o=o&w|h&y,i=i&w|d&y,a=a&w|p&y,c=c&w|g&
y,f=f&w|m&y;let k=0;for(let b=0;b<4;b++){k=(b===0?(s|o<<22)>>>0:b===1?(o>>>10|i<<12)>>>0:b===2?(i>>>20|a<<2|c<<24)>>>0:(c>>>8|f<<14)>>>0)+e[b]+Math.floor(k*Ov);let M=k|0;t[n+b*4]=M,t[n+b*4+1]=M>>>8,t[n+
b*4+2]=M>>>16,t[n+b*4+3]=M>>>24}}function ui(r,e,t,n,s,o=20){let i=r[0],a=r[1],c=r[2],f=r[3],l=e[0],u=e[1],h=e[2],d=e[3],p=e[4],g=e[5],m=e[6],y=e[7],w=s,k=t[0],b=t[1],E=t[2],M=i,U=a,L=c,J=f,j=l,F=u,Q=h,q=d,K=p,$=g,A=m,N=y,D=w,X=k,oe=b,
ie=E;for(let be=0;be<o;be+=2)M=M+j|0,D=ve(D^M,16),K=K+D|0,j=ve(j^K,12),M=M+j|0,D=ve(D^M,8),K=K+D|0,j=ve(j^K,7),U=U+F|0,X=ve(X^U,16),$=$+X|0,F=ve(F^$,12),U=U+F|0,X=ve(X^U,8),$=$+X|0,F=ve(F^$,7),L=L+Q|0,
oe=ve(oe^L,16),A=A+oe|0,Q=ve(Q^A,12),L=L+Q|0,oe=ve(oe^L,8),A=A+oe|0,Q=ve(Q^A,7),J=J+q|0,ie=ve(ie^J,16),N=N+ie|0,q=ve(q^N,12),J=J+q|0,ie=ve(ie^J,8),N=N+ie|0,q=ve(q^N,7),M=M+F|0,ie=ve(ie^M,16),A=A+ie|0,
F=ve(F^A,12),M=M+F|0,ie=ve(ie^M,8),A=A+ie|0,F=ve(F^A,7),U=U+Q|0,D=ve(D^U,16),N=N+D|0,Q=ve(Q^N,12),U=U+Q|0,D=ve(D^U,8),N=N+D|0,Q=ve(Q^N,7),L=L+q|0,X=ve(X^L,16),K=K+X|0,q=ve(q^K,12),L=L+q|0,X=ve(X^L,8),
K=K+X|0,q=ve(q^K,7),J=J+j|0,oe=ve(oe^J,16),$=$+oe|0,j=ve(j^$,12),J=J+j|0,oe=ve(oe^J,8),$=$+oe|0,j=ve(j^$,7);let te=0;n[te++]=i+M|0,n[te++]=a+U|0,n[te++]=c+L|0,n[te++]=f+J|0,n[te++]=l+j|0,n[te++]=u+F|0,
n[te++]=h+Q|0,n[te++]=d+q|0,n[te++]=p+K|0,n[te++]=g+$|0,n[te++]=m+A|0,n[te++]=y+N|0,n[te++]=w+D|0,n[te++]=k+X|0,n[te++]=b+oe|0,n[te++]=E+ie|0}var Yr=Uint32Array.of(1634760805,857760878,2036477234,1797285236),Rt=new Uint32Array(8),mr=new Uint32Array(3),Ln=new Uint32Array(4),Rv=Ln.subarray(1),In=new Uint8Array(64),qe=new Uint32Array(In.buffer),
gg=new Uint8Array(4096),cg=new Int32Array(gg.buffer),Zr=new Float64Array(18),hs=new Uint32Array(4),fh=new Uint8Array(16);function ct(r,e){return r[e]|r[e+1]<<8|r[e+2]<<16|r[e+3]<<24}var Tv=4294967294*64;function fg(r){if(r>Tv)throw new Error("arx: counter overflow")}function lg(r,e,t){r.length!==32&&wt(r,32,"arx key");for(let n=0;n<
8;n++)Rt[n]=ct(r,n*4);if(t){if(e.length!==24)throw new Error("arx: extended nonce must be 24 bytes");for(let n=0;n<4;n++)Ln[n]=ct(e,n*4);ui(Yr,Rt,Rv,qe,Ln[0]),Rt[0]=qe[0]-Yr[0]|0,Rt[1]=qe[1]-Yr[1]|0,Rt[2]=
qe[2]-Yr[2]|0,Rt[3]=qe[3]-Yr[3]|0,Rt[4]=qe[12]-Ln[0]|0,Rt[5]=qe[13]-Ln[1]|0,Rt[6]=qe[14]-Ln[2]|0,Rt[7]=qe[15]-Ln[3]|0,mr[0]=0,mr[1]=ct(e,16),mr[2]=ct(e,20)}else{if(e.length!==12)throw new Error("arx: \
nonce must be 12 or 16 bytes");mr[0]=ct(e,0),mr[1]=ct(e,4),mr[2]=ct(e,8)}}function ug(r,e){let t=r.length,n=t-t%64,s=1;if(n>0)if(kr&&((r.byteOffset|e.byteOffset)&3)===0){let i=So(r),a=So(e),c=n/4;for(let f=0;f<
c;f+=16,s++){ui(Yr,Rt,mr,qe,s);for(let l=0;l<16;l++)a[f+l]=i[f+l]^qe[l]}}else for(let i=0;i<n;i+=64,s++){ui(Yr,Rt,mr,qe,s),kr||Ao(qe);for(let a=0;a<64;a++)e[i+a]=r[i+a]^In[a]}let o=t-n;if(o>0){ui(Yr,Rt,
mr,qe,s),kr||Ao(qe);for(let i=0;i<o;i++)e[n+i]=r[n+i]^In[i]}}function hg(r){let e=r.length,t=0;if(e>=128&&kr){let o=e-e%32;if((r.byteOffset&3)===0)ah(Zr,new Int32Array(r.buffer,r.byteOffset,o/4),o/4),
t=o;else{for(;t<o;){let i=Math.min(4096,o-t);gg.set(r.subarray(t,t+i)),ah(Zr,cg,i>>>2),t+=i}cg.fill(0)}}let n=e-e%16;for(;t<n;t+=16)jc(Zr,ct(r,t),ct(r,t+4),ct(r,t+8),ct(r,t+12));let s=e-n;if(s>0){qe.fill(
0,0,4);for(let o=0;o<s;o++)In[o]=r[n+o];jc(Zr,ct(In,0),ct(In,4),ct(In,8),ct(In,12))}}function dg(r,e,t,n,s){let o=e?e.length:0,i=kr&&(r.length>=128||o>=128);if(s){for(let a=0;a<4;a++)hs[a]=ct(s,16+a*4)>>>
0;ch(Zr,ct(s,0),ct(s,4),ct(s,8),ct(s,12),i)}else ui(Yr,Rt,mr,qe,0),hs[0]=qe[4],hs[1]=qe[5],hs[2]=qe[6],hs[3]=qe[7],ch(Zr,qe[0]|0,qe[1]|0,qe[2]|0,qe[3]|0,i);o>0&&hg(e),r.length>0&&hg(r),jc(Zr,o|0,Math.
floor(o/4294967296)|0,r.length|0,Math.floor(r.length/4294967296)|0),ag(Zr,hs,t,n)}function pg(r){Rt.fill(0),mr.fill(0),Ln.fill(0),qe.fill(0),Zr.fill(0),hs.fill(0),r&&fh.fill(0)}function mg(r){return r===
void 0?void 0:wt(r,void 0,"AAD").subarray(0,r.length)}function Lv(r){return(e,t,n,...s)=>(Oo(s,!0),{encrypt(o,i){let a=mg(n),c=o.length;fg(c);let f=ih(c+16,i,e,t,a),l=f.subarray(0,c);try{lg(e,t,r);let u=o;
return i&&hn(o,l)&&o.byteOffset<l.byteOffset&&(l.set(o),u=l),ug(u,l),dg(l,a,f,c),f}finally{pg(!1)}},decrypt(o,i){let a=mg(n),c=o.length-16;fg(c);let f=ih(c,i,e,t),l=o.subarray(0,c),u=o.subarray(c);try{
if(lg(e,t,r),dg(l,a,fh,0),!aa(u,fh))throw new Error("invalid tag");let h=l;return i&&hn(l,f)&&l.byteOffset<f.byteOffset&&(f.set(l),h=f),ug(h,f),f}finally{pg(!0)}}})}var wg=ca({blockSize:64,nonceLength:12,tagLength:16,withAAD:!0},Lv(!1));var Iv="00".repeat(64),_v=le(S,T($e));function Kc(r){return{...r,entries:r.entries.slice(0,1)}}var qc=class{to;#e;#t;constructor(e,t=new St){this.to=e,this.#e=t.public;try{let n=qn.utils.toMontgomerySecret(
Ke(t.exportSeed()));this.#t=Xe(gp.getSharedSecret(n,qn.utils.toMontgomery(Ke(e))))}catch{this.#t=null}}seal(e){if(!this.#t)return Kc(e);let t=e.entries.slice(1).map(({entry:c})=>c.signature),n=e.entries.
map((c,f)=>f?{...c,entry:{...c.entry,signature:Iv}}:c),s=se(_v,[v.submit({...e,entries:n}),t]),o=v.parcelKey({use:"parcel",shared:this.#t,receiver:this.to,salt:e.nonce}),a=wg(Ke(o),new Uint8Array(12)).
encrypt(Pt(se(I,s.length),s));return{...e,entries:n,sealed:{from:this.#e,parcel:{salt:e.nonce,bytes:a}}}}};var Qs=class extends Map{oldest=this.keys();trim(e){for(;this.size>e;)this.delete(this.oldest.next().value)}};function yg(r,{recovery:e,appointment:t,number:n,key:s,signature:o}){return[[r,v.appointment([r,e]),t],[e,v.certificate({user:r,number:n,key:s}),o]]}function xg({author:r,content:e,annex:{signer:t},signature:n},s,o){
let i=t.kind==="Certified"?t.value:null,a=[...i?yg(r,i):[],...e.kind==="Certify"?yg(e.user,e.certificate):[]],c=f=>!o.has(f.join())&&o.add(f.join());return[[i?.key??r,s,n],...a.filter(c)]}var $c=r=>[`Owner ${r}`,`Moderator ${r}`];function Wc({author:r,content:e}){return e.kind==="Expire"?`Retention ${e.retention_s}`:qu(e)?`Eraser ${r}`:bc(e)?`Owner ${r}`:e.kind==="Purge"||e.kind==="Set"?
`Moderator ${r}`:null}function bg(r,e){if(!e?.startsWith("Eraser"))return r.has(e);let t=n=>r.has(e.replace("Eraser",n));return t("Owner")||t("Moderator")&&r.has("Unguarded")}function vg({author:r,content:e}){
if(e.kind==="Create")return e.history==="Full"?$c(r):[...$c(r),"Floor"];if(e.kind==="PassOwnership")return $c(e.user);if(e.kind==="SetRole")return e.role==="Moderator"?[`Moderator ${e.user}`]:[];let t=e.
kind==="Set"?e.value:null;return t?.kind==="RetentionS"&&t.value!==null?[`Retention ${t.value}`]:t?.kind==="Rule"?t.value.kind==="Guarded"&&!t.value.value?["Unguarded"]:[]:Kt(e)?["Floor"]:[]}function Cv(r,{
joined:e,joined_at:t}){return vg(r).includes("Floor")&&Sm(r)<e&&r.deadline<=t+O.deadlineS}function kg(r,e,t,n,s){let[{group:o,records:i,tenures:a},c]=[r,e!==r.group],f=i[0]?.kind==="Genesis"?i[0].charter.
value:null,l=sc(c?e:f?.salt??""),h=(!c||l!==null||t?.floor===0n?n:[]).flatMap(({entry:m})=>m?.content.kind==="Purge"||m?.content.kind==="Expire"?[Wc(m)]:[]);if(t?.floor&&l==="Full"&&x(s.some(m=>Cv(m,t)),
"Warrant"),h.length===0&&s.length===0)return;let d=i.flatMap(m=>m.kind==="Owner"?[m.change.value.owner]:[]),p=new Set(c||!f?[]:[f.owner,...d].flatMap($c));l===null&&p.add("Unguarded");let g=new Set(a.
map(({key:m})=>m));for(let m of s){let[{author:y,content:w},k]=[m,vg(m)],b=()=>c?Qn(o,m)===e:y===f?.owner,E=w.kind==="PassOwnership"&&c&&g.has(y);x(k.length>0&&(w.kind==="Create"?b():E||bg(p,Wc(m))),"\
Warrant");for(let M of k)p.add(M)}x(h.every(m=>bg(p,m)),"Warrant")}function zc({stream:r,index:e,id:t}){return{stream:r,position:e,id:t}}function*lh(r,e){for(let t=0;t<e&&r.left>0;t++){let n=r.left>=2?r.number(2):Number.POSITIVE_INFINITY;if(n>r.left)return yield null;
yield r.take(n)}}function Sg(r){return r.kind!=="Withheld"&&r.changes[0]?.kind==="Settings"}function uh({entry:r},e){x(r?.content.kind!=="Expire"||r.content.retention_s===e.retention_s,"Entry")}function hh({
entry:r,index:e},{losses:t}){if(r?.content.kind!=="Missing")return;let n=t.find(s=>fe(s)+1n===e);x(n!==void 0&&r.content.ranges.every(({end:s})=>s<=n),"Entry")}var _n=class{chain;signed=[];isOwedASlot=!1;constructor(e){
this.chain=e}skip(e,t,n,s=!1){x(n!=="Full"&&!this.isOwedASlot,"Skipped");let o=Lm(e,t);this.isOwedASlot=t.last.kind==="Id",x(o.stream===e.stream,"Head"),x(o.tenure===e.tenure,"Tenure");let[i,a]=[e.messages,
o.messages],c=n==="Heads"||s&&es(a)===es(i),f=a===i||c&&zs(a)>zs(i);return x(f&&o.roots.settings===e.roots.settings,"Skipped"),o}link(e,t,n=O.slots){return this.linkEach(e,[...lh(new Yt(t),n+1)],n)}linkEach(e,t,n){
x(t.length>=1&&t.length<=n,"Range");let s=e,o=t.map(i=>{x(i,"Malformed");let a=Ne(yd,i);x(!(this.isOwedASlot&&Sg(a)),"Skipped"),this.isOwedASlot=!1;let c=Im(s,a),{header:f}=c,[l,u]=[this.chain.tenures[s.
tenure],this.chain.tenures[f.tenure]];s=c.tip,x(l&&u,"Tenure");let[{stream:h,position:d},p,g]=[f,s.previous,s.roots.settings],m=a.kind!=="Withheld"&&a.changes.some(({kind:b})=>b==="Roster"),y=f.class!==
"Message"&&f.class!=="Purge"&&!Sg(a),w={stream:h,position:Le(u,d),index:d,id:p,header:f,settingsRoot:g,isSkippable:y,changesRoster:m};if(a.kind==="Withheld")return{...w,entry:null,purge:Le(u,0n)+a.purge};
let{content:k}=a.entry;if(k.kind==="Loss"){let b=u.copied!==null&&u.number>l.number;x(b&&k.first_lost===Le(l,d),"Tenure")}return this.checkEntry(a.entry,f),this.signed.push({entry:a.entry,digest:c.digest}),
Object.assign(w,{entry:a.entry,purge:a.kind==="Full"?null:Le(u,0n)+a.purge})});return{tip:s,commits:o}}checkEntry(e,t){let{content:n}=e,{group:s,tenures:o}=this.chain;if(x(e.version>=yr&&e.version<=Os,
"Malformed"),x(Am(s,e,t),"Entry"),n.kind==="Loss"&&n.owner&&x(t.stream===s&&n.owner.user===o[t.tenure]?.owner,"Entry"),x(!Vo(n)||e.author===o[t.tenure]?.key,"Author"),n.kind!=="Seal")return;let i=o[t.
tenure+1];x(n.position===t.position&&n.previous===t.previous,"Seal"),x(!i||n.server===i.server&&i.copied===null,"Seal")}walk(e,{span:t,skips:n},s=!1){let[o,i]=[[],new Yt(t.slots)],a=Rm(this.chain.group,
e,t.opening);for(let f of lh(new Yt(n),1/0)){x(f,"Malformed");let l=Ne(_l,f),u=Math.min(Number(l.positions.start-a.tree.size),O.slots+1),h=this.linkEach(a,[...lh(i,u)],O.slots-o.length);o.push(...h.commits),
a=this.skip(h.tip,l,"Messages",s)}let c=this.link(a,i.take(i.left),O.slots-o.length);return{tip:c.tip,commits:[...o,...c.commits],lastRun:a}}span(e,t,n=new Uint8Array,s=!1){let{tip:o,commits:i}=this.walk(
e.stream,{span:t,skips:n},s);return x(e.tree.descendsFrom(o.tree,t.closing),"Head"),i}single(e,t){let[n,...s]=this.span(e,t);return x(n&&s.length===0,"Shape"),n}justify(e,t,n,s){x(n.purges.length<=s.length,
"Shape");let o=n.purges.map(u=>this.single(e,u));dh(s,o);for(let u of[...s,...o])hh(u,t);for(let u of o)u.settingsRoot===e.roots.settings&&uh(u,t);let[i,a]=[n.span.opening.position,s.at(-1)?.index??0n],
c=({index:u})=>i<=u&&u<a,f=o.filter(c).map(u=>{let h=s[s.findIndex(({index:d})=>d>=u.index)-1];return h&&h.settingsRoot!==u.settingsRoot?{...u,isAmongSkippedSettings:!0}:u}),l=new Map([...f,...s].map(
u=>[u.index,u]));return s.splice(0,s.length,...[...l.values()].sort((u,h)=>Number(u.index-h.index))),o.filter(u=>!c(u))}warrant(e,t,n,s){kg(this.chain,e,t,n,s);for(let o of s)this.signed.push({entry:o,
digest:Ft(this.chain.group,e,o)})}async finish(){let e=new Set,t=this.signed.flatMap(({entry:n,digest:s})=>xg(n,s,e));return x(await Aa(t),"Author"),om}};function dh(r,e=[]){let t=new Map([...r,...e].
map(n=>[n.index,n]));for(let n of r){if(n.purge===null)continue;let s=t.get(n.purge-(n.position-n.index));x(s&&Og(s,n),"Withheld")}}function Eg(r){let e=({header:t,entry:n},s)=>{let o=r[s-1];return o&&
oc(o.header.messages,n)!==t.messages};return r.filter(e).at(-1)}function Ag(r){let e=r.filter(({header:t})=>t.class==="Purge");return r.map(t=>{let n=t.entry&&e.find(s=>Vc(s,t));return n?{...t,entry:null,
purge:n.position}:t})}function ds({entry:r},e){return r?.content.kind==="Add"?r.content.user===e?r.author:null:r?.content.kind==="Loss"?r.content.owner?.is_admitted&&r.content.owner.user===e?r.author:
null:r?.author===e&&["Create","Join","Accept"].includes(r.content.kind)?e:null}function Vc(r,e){return e.header.class==="Message"&&Og(r,e)}function Og(r,e){let{entry:t}=r,{position:n,header:s}=e;if(!t||
r.stream!==e.stream||r.index<=e.index)return!1;let{content:o}=t;switch(o.kind){case"Retract":return o.position===n&&v.author([t.author,o.salt_hash])===s.author;case"Purge":case"Missing":return o.ranges.
some(({start:i,end:a})=>i<=n&&n<a);case"Expire":return s.class!=="Message"?!1:n<o.before&&Math.min(s.time+o.retention_s,2**32-1)<=r.header.time;default:return!1}}function Mg(r,e,{head:t,known:n,page:s}){let o=s&&Bv(r,e,s),i=t??o;return i?[n&&{start:n.header.position,before:n.peaks,ids:[Mt(n.header).id],closing:n.closing},o].flatMap(c=>c?[{...c,header:i.header,
peaks:i.peaks}]:[]):[]}function Bv(r,e,t){try{let{commits:n,lastRun:s}=new _n(r).walk(e,t),[o,i]=[s.tree.size,n.at(-1)?.header],a=n.filter(({index:u})=>u>=o).map(({id:u})=>u),c=u=>u.peaks.map(({hash:h})=>h),
[f,l]=[c(s.tree),c(Rg(s.tree,a.slice(0,-1)))];return i?{header:i,peaks:l,start:o,before:f,ids:a,closing:t.span.closing}:null}catch(n){if(n instanceof Te)return null;throw n}}function Rg(r,e){return e.
reduce((t,n)=>t.push(n),r)}function Tg({header:r,peaks:e,start:t,before:n,ids:s,closing:o}){let[i,a]=[Tr.EMPTY.fill(r.position,e),Tr.EMPTY.fill(t,n)];return!a||i?.root()!==r.tree?!1:i.push(Mt(r).id).descendsFrom(
Rg(a,s),o)}function Gc({header:r,start:e,ids:t},{stream:n,position:s,id:o}){return n===r.stream&&(t[Number(s-e)]??o)!==o}function Lg(r){let e=Ne(un,r),t=Er.verify(e.group,e.records);if(e.kind==="Branches"){let{group:u,records:h,current:d}=t,[p,g]=[e.first,e.second].map(m=>t.followedBy([m])?.last);return x(p&&g,"Signatur\
e"),x(p!==g&&e.first.kind!=="Loss"&&e.second.kind!=="Loss","NoConflict"),{stream:u,position:BigInt(h.length),tenures:[d.number,d.number]}}if(e.kind==="Fork"||e.kind==="OtherPast"){let[u,h]=[cc(t,e.first),
cc(t,e.second)],d=e.kind==="Fork"?Nv(u,h):Hv(u,h,e.past),[p,g]=[t.tenures[u.value.tenure],t.tenures[h.value.tenure]];return x(d&&p&&p.loss===g?.loss,"NoConflict"),{stream:d.stream,position:Le(p,d.position),
tenures:[u.value.tenure,h.value.tenure]}}let n=cc(t,e.statement),{tenure:s}=n.value,{stream:o,entry:i}=e.seal,a=i.content;x(a.kind==="Seal","NoConflict");let c=Ft(t.group,o,i);x(i.author===t.tenures[s]?.
key&&It(i.author,c,i.signature),"Signature");let f=hr(n).find(u=>u.stream===o&&u.position>a.position);x(f,"NoConflict");let l=Le(t.tenures[s]??t.current,f.position);return{stream:o,position:l,tenures:[
s,s]}}function Nv(r,e){let t=hr(e);return hr(r).find(({stream:n,position:s,id:o})=>t.some(i=>i.stream===n&&i.position===s&&i.id!==o))}function Hv(r,e,t){let n=Mt(t.header),s=e.value.heads.some(o=>Lr(o,
n))&&Tg(t);return hr(r).find(o=>s&&Gc(t,o))}var Pv=4096,Xc=class{first;latest;wasSet=!1;lie;constructor(e,t){this.first=e,this.latest=e,this.lie=t}set(e){this.latest=e,this.wasSet=!0}claim(e){e!==void 0&&(x(this.latest===void 0||this.latest===e,
this.lie),this.latest=e,this.wasSet||(this.first=e))}};function Ig({entry:r,settingsRoot:e}){if(!(r?.content.kind!=="Set"||r.content.value.kind!=="History"))return{isFull:r.content.value.value==="Full",
rootAfter:e}}function _g(r,e){return r&&e?e.isFull===(r===e.rootAfter):void 0}var Yc=class{tenure=0;edges=new Map;check(e,{state:{tip:t,settings:n},storedMember:{floor:s,joined:o},page:i}){let[a,c]=[i[0],
i.at(-1)];if(!a||!c)return;this.tenure!==e.current.number&&this.edges.clear(),this.tenure=e.current.number;let[f,l]=[this.edges.get(a.header.previous),this.edges.get(c.id)],u=new Xc(f?.retentionS,"Ent\
ry"),h=new Xc(f?.isFull,"Membership"),d=f?.root;for(let g of i){if(g.isAmongSkippedSettings)continue;let[m,y]=[g.entry?.content,Ig(g)];if(m?.kind==="Create")for(let k of[u,h])k.set(void 0);h.claim(_g(
d,y)),y&&h.set(y.isFull),m?.kind==="Set"&&m.value.kind==="RetentionS"&&u.set(m.value.value),m?.kind==="Expire"&&u.claim(m.retention_s),d=g.settingsRoot,d===t.roots.settings&&(u.claim(n.retention_s),h.
claim(n.full_since!==null)),g.index===o&&o>0n&&h.claim(s<o);let w=this.edges.get(g.id);u.claim(w?.retentionS),h.claim(w?.isFull),h.claim(_g(d,w?.next))}this.edges.size>=Pv&&this.edges.clear();let p=Ig(
a);this.edges.set(a.header.previous,{...f,retentionS:u.first,isFull:h.first,next:p}),this.edges.set(c.id,{...l,retentionS:u.latest,isFull:h.latest,root:d})}};var ph=O.slots,mh=class{last=null;users=new Set;check({header:e,entry:t,position:n,id:s},o){let{last:i,users:a}=this;if(i&&n<=i.position||((i?.id!==e.previous||e.class==="Seal"||a.size===ph)&&a.clear(),
this.last={position:n,id:s},!t))return;let[{author:c,content:f},l]=[t,kn(t)],u=Wc(t)!==null&&!(f.kind==="Set"&&f.value.kind==="Key");x(!(u&&a.has(c)&&c!==o),"Entry"),f.kind==="SetRole"&&f.role==="Memb\
er"?a.add(f.user):f.kind==="SetRole"||f.kind==="PassOwnership"?a.delete(f.user):f.kind==="Loss"?a.clear():l&&a.add(l)}},_r=class{entries=new Qs;rights=new Map;deposed=new Map;settings=new Yc;check(e,t){
for(let n of t){this.checkOnce(e,n),this.checkRight(e,n);let s=this.deposed.get(n.stream)??new mh;this.deposed.set(n.stream,s),s.check(n,e.tenures[n.header.tenure]?.key)}}checkPage(e,t){this.check(e,t.
page),this.settings.check(e,t)}leave(e){this.rights.delete(e),this.deposed.delete(e)}checkOnce(e,{header:t,entry:n,position:s}){if(t.tenure!==e.current.number||n&&Vo(n.content))return;let o=`${t.tenure}\
 ${t.entry} ${t.author}`;x((this.entries.get(o)??s)===s,"Entry"),this.entries.set(o,s),this.entries.trim(ph)}checkRight(e,{header:t,entry:n,stream:s,id:o}){t.position===0n&&!this.rights.has(s)&&this.rights.
set(s,{last:t.previous,roles:new Map,retentionS:null,rules:kl});let i=this.rights.get(s);if(i?.last===t.previous){if(n){let[a]=e.records,c=s===e.group&&a?.kind==="Genesis"?a.charter.value.owner:void 0,
f=n.author===e.tenures[t.tenure]?.key;x(Uv(i,n,c)||f&&Dv(i,n),"Entry"),jv(i,n)}i.last=o,i.roles.size>ph&&this.rights.delete(s)}}};function Uv({roles:r,retentionS:e,rules:t},{author:n,content:s},o=n){return s.
kind==="Create"?n===o:s.kind==="Expire"?s.retention_s===e:e0(t,s,r.get(n)??"Member")?!1:bc(s)?r.get(n)==="Owner":!Fv(s)||r.has(n)}function Dv({roles:r,rules:e},{content:t}){if(t.kind!=="PassOwnership")
return!1;let n=e.heir?e.heir===t.user:r.size===0||r.has(t.user);return![...r.values()].includes("Owner")&&n}function Fv(r){return r.kind==="Set"?r.value.kind!=="Key":["Add","Offer","Kick","Ban","Unban",
"Invite","Revoke","Purge","PauseInvite","RateInvite"].includes(r.kind)}function jv(r,e){let[{roles:t},{author:n,content:s},o]=[r,e,kn(e)];if(r.rules=xc(r.rules,e),o&&t.delete(o),s.kind==="Create"&&t.set(
n,"Owner"),s.kind==="SetRole"&&s.role==="Member"?t.delete(s.user):s.kind==="SetRole"&&t.set(s.user,s.role),s.kind==="PassOwnership"&&t.has(n)&&t.set(n,"Moderator"),s.kind==="PassOwnership"&&t.set(s.user,
"Owner"),s.kind==="Loss"&&s.owner){for(let i of t.keys())t.set(i,"Moderator");t.set(s.owner.user,"Owner")}s.kind==="Set"&&s.value.kind==="RetentionS"&&(r.retentionS=s.value.value)}var qv=4096,Zc=class{receipts=new Ja;disputed=new Map;hindsight=new _r;proof=null;heads=new Qs;record(e,t,n=[]){let{tenure:s}=t.value;for(let o of hr(t))this.note(e,o,s,t);for(let o of n)this.note(e,zc(
o),s,null);this.heads.trim(qv)}receive(e){let{tenure:t,verdicts:n}=e.value;for(let s of n)s.kind==="Committed"&&this.receipts.receive(s.value,{...Mt(s.value),tenure:t,isOwn:!0,statement:e})}beyondSeal({
group:e,records:t},n,{stream:s,position:o,entry:i}){let a=n.statement??this.heads.get(`${s} ${n.position}`)?.statement;return!a||!i||n.stream!==s||n.position<=o?null:se(un,{kind:"BeyondSeal",group:e,records:t,
statement:a,seal:{stream:s,entry:i}})}keepProof(e,t,n){if(n.kind!=="Snapshot")return;let[{group:s,records:o},i]=[e,n.statement],a=i.value.heads.flatMap(({stream:c},f)=>{let[l,u]=[n.streams[f],[t.get(c)??
[],this.receipts.of(c)].flat()];return(l?Mg(e,c,l):[]).flatMap(h=>u.flatMap(d=>d.statement&&Gc(h,d)?[{first:d.statement,past:h}]:[]))});for(let{first:c,past:f}of a.sort((l,u)=>u.first.value.tenure-l.first.
value.tenure)){let l=se(un,{kind:"OtherPast",group:s,records:o,first:c,second:i,past:f});try{this.proof={evidence:l,tenures:Lg(l).tenures};return}catch(u){if(!(u instanceof Te))throw u}}}clear(){this.
hindsight=new _r;for(let e of[this.heads,this.disputed,this.receipts])e.clear()}forget(e,t){this.hindsight=new _r,this.receipts.remove(e,n=>n.tenure===t);for(let[n,{signer:s}]of this.heads)n.startsWith(
e)&&s===t&&this.heads.delete(n)}note({group:e,records:t},n,s,o){let{stream:i,position:a,id:c}=n;if(this.disputed.has(i))return;let f=`${i} ${a}`,l=this.heads.get(f),u=l?.statement,h=p=>new De(p&&o?se(
un,{kind:"Fork",group:e,records:t,first:p,second:o}):null);if(l&&l.id!==c)throw h(u);let d=this.receipts.of(i).find(p=>p.position===a&&p.id!==c);if(d)throw h(d.statement);u||this.heads.set(f,{id:c,signer:s,
statement:o})}};var Jc=class{record;sight;reviewed=null;constructor(e,t){this.record=e,this.sight=t}ofLanding({position:e,time:t,stream:n,record:s}){let{chain:o,losses:i}=this.sight;if(!o||o.continues(s))return"Kept";
let a=i.numbering(n),c=a.base===Le(o.current,0n)?a.has(e):null,f=o.tenures.slice(o.tenures.findIndex(l=>l.record===s)+1);return jm(o.has(s),c,f.some(({copied:l})=>l!==null&&l<=t))}of({landings:e}){let t=e.
map(n=>this.ofLanding(n));return Fm.findLast(n=>t.includes(n))}mayBeLost(e){let t=this.of(e);return e.status.kind!=="Discarded"&&(t==="Lost"||t==="Doubtful")}isJudged({judged:e}){return e!==null&&this.
sight.chain?.continues(e)===!0}isDue(e){return bt(e)||!this.mayBeLost(e)?!1:e.status.kind==="Sent"||e.kind==="Removal"&&!this.isJudged(e)}listed(e){let[{addressed:t},n]=[e,e.landings.at(-1)],s=e.isTold&&
(e.isMoot||e.kind==="Removal"||this.isJudged(e));if(!t||!n||!e.isPlain||s||!this.mayBeLost(e))return null;let{content:o}=t.entry;return o.kind==="PassOwnership"&&o.record&&o.user===this.sight.chain?.owner?
null:{position:n.position,time:n.time,addressed:t,isCertain:this.of(e)==="Lost"}}lost(){let e=({kind:n})=>+(n!=="Removal");return this.record.all().sort((n,s)=>e(n)-e(s)).flatMap(n=>this.listed(n)??[])}at(e,t){
return this.record.all().findLast(({landings:n})=>n.some(s=>s.stream===e&&s.position===t))}moved(e,t,n){if(!n.has(t))return this.at(e,t)?.landings.find(s=>n.has(s.position))?.position}messagesIn(e,t,n){
let o=this.record.all().flatMap(({kind:i,landings:a})=>i==="Message"?a:[]).filter(i=>i.stream===e&&t<=i.position&&i.position<n);return[...new Map(o.map(i=>[i.position,i])).values()]}settle(){this.record.
changeAll(t=>{let n=t.landings.findLast(s=>this.ofLanding(s)==="Kept");return n!==void 0&&!(t.status.kind==="Sent"&&t.status.position===n.position)&&yc(t,n)});let e=this.lostCircles();this.record.changeAll(
t=>{let n=e.get(t.stream);return!t.isPlain&&bt(t)&&!!n&&{...dr(t),stream:n,since:0n}})}lostCircles(){let e=new Map;for(let t of this.record.all().filter(n=>!n.isPlain&&Mn(n))){let n=t.status.kind==="S\
ent"?t.stream:null;if(n||bt(t))for(let{stream:s}of t.landings)s!==n&&e.set(s,n)}return e}};var Cg=2;function eo(r){return r==="DeadlinePassed"||r==="DeadlineTooFar"}var Qc=class r{user;directory;router;sealer;ledger=new Zc;losses=new Qa;record=new Js;fates=new Jc(this.record,this);time=new Pc;receipted=()=>{};constructor(e,t,n){
this.user=e,this.directory=t,this.router=n}get chain(){return this.directory.chain}get breaks(){return this.directory.breaks}blank(){return new r(this.user,this.directory,this.router)}get userKey(){return this.
user.key.public}get timeLimitMs(){return this.user.timeLimitMs}get restsOnVouches(){return this.router.corroboration.hasTakenVouch&&!this.router.isRelayed}deadline(){return this.time.guess()+lc}isStale({
entry:e}){return e.deadline<this.time.guess()+lc/2}async ask(e,t,n){let s=typeof e=="function"?e:()=>e,{kind:o}=s(),i=["Open","Heads","Homes","HandOff"].includes(o)?"live":"history";for(let a=0;;){let c=await this.
exchange(i,n,h=>{let{ask:d,request:p}=this.sign(s(),h,this.deadline());return{request:p,async verify(g,m){if(m.kind!=="Verdicts"||m.value.value.verdicts[0]?.kind!=="Refused"){let k=await t(g,d,m);return{
statement:k.statement,value:k}}let{statement:y,verdict:w}=fc(g,d,m);if(x(w.kind==="Refused","Shape"),w.value==="WrongHome")throw new Y(w.value);return{statement:y,refusal:br(w.value)}}}}),{answer:f,chain:l}=c.
value,u=l.current.record===this.directory.chain?.current.record;if(u&&"value"in f)return{...c,value:{...c.value,answer:f.value}};if(c.hangUp(),u&&"refusal"in f&&(!eo(f.refusal)||++a>Cg))throw new Y(f.
refusal)}}async submit(e,t,n=!1){return(await this.verdictsOn(e,t,n)).results}signEntry(e,t,n,s){let[{key:o},{group:i},a]=[this.user,this.directory,this.deadline()],c={...bo,turn:n,signer:o.signerOf(t,
e===i)};return rc(o,i,e,t,a,c,s??Gs(Lt(16),t,a))}async turnFor(e,t){let{statement:n}=await this.verdictsOn([this.signEntry(e,t,zo)],{signal:Z()},!1),[s]=n.value.verdicts;return Gi(s)??(s?.kind==="Refu\
sed"?br(s.value):zo)}seal(e){let t=this.directory.chain?.current.key;return!t||e.entries.length<2?Kc(e):(this.sealer?.to!==t&&(this.sealer=new qc(t)),this.sealer.seal(e))}async verdictsOn(e,t,n){let{value:s,
hangUp:o}=await this.exchange("live",t,f=>{let l=this.homeToBring(e,f),u={...this.address(f),nonce:Lt(16),entries:e,home:l,sealed:null},h=d=>n&&d.kind==="Verdicts"&&d.value.value.verdicts.length===1;return{
request:{kind:"Submit",value:n&&this.directory.isRelay(f)?this.seal(u):u},verify:(d,p)=>Cm(d,h(p)?Kc(u):u,p)}});o();let{answer:i,chain:a,breaks:c}=s;c===this.breaks&&this.ledger.receive(i.statement);for(let[
f,l]of i.statement.value.verdicts.entries()){let u=e[f];if(u?.entry.author!==this.userKey)continue;l.kind==="Refused"&&o0(this.record,u,br(l.value));let h=l.kind==="Committed"&&a.tenures[l.value.tenure];
if(!h)continue;let d={position:Le(h,l.value.position),time:l.value.time,stream:u.stream};for(let{record:p}of new Set([h,a.tenures[i.statement.value.tenure]??h]))ei(this.record,u,{...d,record:p});this.
receipted(u.stream)}return this.record.trim(),i}async presentKey(e){for(let t=0;;t++){let{value:n,hangUp:s}=await this.exchange("live",e,a=>{let{ask:c,request:f}=this.sign({kind:"Heads"},a,this.deadline(),
this.user.key.certificate),l=u=>u.kind==="Verdicts"&&u.value.value.verdicts.length>0;return{request:f,verify:(u,h)=>(l(h)?fc:Vs)(u,c,h)}});s();let[o]=n.answer.statement.value.verdicts,i=o?.kind==="Ref\
used"?br(o.value):null;if(!i||i==="WrongHome"||i==="WrongKey")return{later:Ll(o,"WrongKey"),mayRead:!i};if(!eo(i)||t===Cg)throw new Y(i)}}askTime(e,t){return this.attempt(this.timeQuestion(e),e,t)}async learnTime(e){
(await this.exchange("live",{signal:e},t=>this.timeQuestion(t))).hangUp()}timeQuestion(e){let{ask:t,request:n}=this.sign({kind:"Open",joins:[],wants:[],tail:null,home:null},e,0);return{request:n,verify:(s,o)=>fc(
s,t,o)}}sign(e,t,n,s=this.user.key.credential){let{key:o}=this.user,i=e.kind==="Open"?{...e,home:this.homeToBring(e.joins,t)}:e,a=Lt(16),c=v.nonce(a).slice(0,32),f={...this.address(t),nonce:c,user:o.public,
via:t,expires:n,operation:i,certificate:s};return{ask:f,request:{kind:"Ask",ask:o.signed(v.ask,f),secret:a}}}homeToBring(e,t){let{homeHint:n}=this.user;return!t&&e.some(({entry:s})=>Em(s.content)===n?.
server)?n:null}address(e){let{group:t,tenure:n,chain:s}=this.directory;return{group:t,tenure:n,record:e?null:s?.tenures[n]?.record??null}}async exchange(e,t,n){let s=await this.router.exchange(e,t,(c,f)=>this.
attempt(n(c),c,f));this.directory.isKnownAtHome||=s.isViaHome;let{answer:o,chain:i,breaks:a}=s.value;try{a===this.breaks&&this.ledger.record(i,o.statement)}catch(c){throw s.hangUp(),c}return this.time.
set(o.statement.value.time),s}attempt({request:e,verify:t},n,s){let{directory:o}=this,{tenure:i,chain:a,breaks:c}=o,f=async d=>{let p=Xa(d);p.kind==="Chain"&&o.learn(p.value,a?.current.server);let g=p.
kind==="Verdicts"?p.value:"statement"in p?p.statement:null;if(o.tenure>i&&(g?.value.tenure??i)<o.tenure||c!==o.breaks)return null;let m=o.usable;if(p.kind==="Chain"&&m&&m.current.record!==a?.current.record)
return null;if(!m||p.kind==="Chain")throw new Ar;return{answer:await t(m,p),chain:m,breaks:c}};if(!n)return{request:e.kind==="Ask"?{kind:"Ask",value:e.ask}:e,accept:f};let l=a&&!o.isKnownAtHome&&a.records.
length<=O.handedRecords,u=Math.min(Math.max(s,0),2**32-1),h=l?o.known:null;return{request:{kind:"ViaHome",lookup:o.lookup(n),request:e,time_left_ms:u,chain:h},accept:f}}};var Kv={Declined:"the target server declined the group",Stalled:"the target server could not be reached, or stalled",CopyFailed:"the target server's copy did not verify",Incompatible:"the target serve\
r speaks another wire version than the group's authority",NoRoom:"the target server has no room for the group",Clocks:"the servers' clocks rule it out"},ps=class extends Error{outcome;name="HandoffFai\
led";constructor(e){super(`the handoff was abandoned: ${Kv[e.kind]}; check with the target's operator and order it again`),this.outcome=e}},gh=class extends Error{name="HandoffUnknown";constructor(e){
super("the handoff may or may not go on; order it again, or see who governs",{cause:e})}};async function tf(r,e,t){let{chain:n,homes:s}=await li(r,e,()=>Wt(r)),o=n.current.server===e.server&&t!=="NewT\
enure",i=n.current;if(o)await wh(r,n,e);else{let a=tg(r.user,s),c=t==="MoveDespiteLoss"?a:await rg(r,a,n.current.number);i=await new ef(r,await Tn(r,n),e).carryOut(c)}r.directory.expect(0,[e]);try{return await sg(
r,i.number,e),i}catch(a){throw o||a instanceof De?a:new Wn(a)}finally{await $v(r,s)}}async function wh(r,e,t){await new ef(r,e,t,Ee).ask(null,Z())}var ef=class{parts;chain;target;tenure;order;constructor(e,t,n,s=n.
server){this.parts=e,this.chain=t,this.target=n,this.tenure=t.tenures.length,this.order=zt(e.user,t).signed(v.order,{...fs(t),tenure:this.tenure,server:s})}async carryOut(e){let t=await this.attempt(e).
catch(s=>s),n=this.parts.directory.chain?.tenures[this.tenure];if(n?.server!==this.target.server)throw t??new Y("StaleChain");if(n.copied!==null)throw new Y("StaleChain");return n}async ask(e,t){let[{
directory:n,requester:s},{order:o,target:i}]=[this.parts,this],a=()=>{if(n.tenure>=this.tenure)throw new Y("StaleChain");return{kind:"HandOff",order:o,target:i,attempt:e}},{value:c,hangUp:f}=await s.ask(
a,S0,{signal:t,kind:"Direct"});f();let{verdict:l}=c.answer;if(l.kind==="Handoff")throw new ps(l.value);return l.value}async attempt(e){let{parts:t,chain:n,target:s,tenure:o}=this,i=await this.ask(null,
Z());if(s.server===n.current.server)return this.outcomeOf(i,Z());let a=await this.mandate(i,e);a||t.directory.expect(0,[s]);try{return await dt(f=>[this.outcomeOf(i,f),sh(t,o,s,f)],1/0,Z())}catch(c){if(t.
directory.tenure>=o||!Bg(c))throw c;if(!a)await this.mandate(i,null);else if(c instanceof ps&&c.outcome.kind==="Declined"){if(it(a,"Full"))throw new ps({kind:"NoRoom"});if(!(a instanceof He))throw new ps(
{kind:"Stalled"})}throw c}}mandate(e,t){let{parts:n,chain:s,target:o}=this,i={server:o.server,group:s.group,records:s.records,attempt:e,terms:t},a=zt(n.user,s).signed(v.mandate,i);return at($t(n,o),{kind:"\
Mandate",value:a},"Done",n.user.timeLimitMs).then(()=>null,c=>c)}async outcomeOf(e,t){for(;;)try{await this.ask(e,t).catch(n=>{if(n instanceof ne)return this.ask(null,t);throw n})}catch(n){throw Bg(n)||
n instanceof De?n:new gh(n)}}};function Bg(r){return r instanceof ps||r instanceof Y&&!eo(r.refusal)}async function $v(r,e){let[{user:t,directory:n},s]=[r,await sr(r)];if(s.owner!==t.key.public)return;
let o=[...n.sourceLinks(),...e.map(c=>$t(r,c)),...t.home?[t.home]:[]],i=new Map(o.map(c=>[c.server,c]));i.delete(s.current.server);let a=[...i].map(([c,f])=>{let l=zt(t,s).signed(v.endorsement,{server:c,
group:s.group,chain:n.known});return Ct(({signal:u})=>f.call({kind:"Endorse",value:l},{signal:u}),Fc,Z())});await Promise.all(a)}async function rf(r,e,t=!1){e&&r.directory.expect(0,[e]);try{return await(e?li(r,e,()=>di(r)):di(r))}catch{let n=e?$t(r,e):Ic(r);return hi(r,n,await Rn(r,n).catch(()=>sr(r)),t)}}async function hi(r,e,t,n,s=t){
let{user:o,directory:i}=r,a=zt(o,t).signed(v.lossOrder,Wv(t,e.server,s)),[c,f]=[{skipped:0,records:t.records,card:null},_c(o,v.lossOrder(a.value))],l={kind:"Reopen",chain:c,order:a,cosignature:f,is_rescue:n},
u={kind:"Chain",group:t.group,known:t.records.length,last:null};await at(e,u,"Chain",o.timeLimitMs).catch(()=>{});let{value:h}=await at(e,l,"Chain",o.timeLimitMs).catch(g=>{throw it(g,"Stopped")?new _t:
g}),d=t.rival(h)?.chain;if(d&&t.contest(d)!=="Wins"&&!a.value.overrules)return hi(r,e,t,n,d);let p=i.learn(h,e.server);if(p.last===t.last)throw new He({kind:"NotAllowed"});return p.current.copied!==null&&
!t.has(p.current.record)?di(r):hi(r,e,p,n)}function Wv(r,e,t){let[n,s]=[r.partsFrom(t),jo(r,e)];if(n===null)return s;let o=se(T(gt),r.records.slice(n));return{...s,after:t.lastStrong,overrules:{shared:n,
records:o,owner:r.owner,...r.provisions}}}async function di(r){return await r.requester.learnTime(Z()),(await sr(r)).current}async function Ng(r,e){let t=cs(r.user,(await Wt(r)).chain);if(t.provisions.
has_standing_order===e)return;if((await ls(r,await Tn(r,t),{kind:"StandingOrder",value:e})).provisions.has_standing_order!==e)throw new Y("StaleChain")}var zv=3,nf=class{parts;chains;servers=new Map;reached=[];constructor(e){this.parts=e,this.chains=e.directory.chain?[e.directory.chain]:[]}async ask(e){let{group:t}=this.parts.directory,n=await at(e,{
kind:"Compare",group:t,chain:null},"Branches",Mu),s=Er.verify(t,n.chain.records);for(let o of[s,...n.rivals.map(({records:i})=>Er.verify(t,i))])this.chains=this.chains.filter(i=>!["Longer","Wins"].includes(
i.contest(o))),this.chains.every(i=>i.contest(o)==="Undecided")&&this.chains.push(o);for(let o of[n.chain,...n.rivals]){let i=o.card&&Ua(o.card)?.value;i&&(i.hint.server===e.server||!this.servers.has(
i.hint.server))&&this.servers.set(i.hint.server,{...i.hint,web:i.web})}return this.reached.push(e),s}async askAll(){let{user:e,directory:t}=this.parts,n=new Set(this.reached.map(s=>s.server));for(let s=0;s<
zv;s++){let o=[...this.servers.values()].map(c=>$t(this.parts,c)),a=[...t.sourceLinks(),...e.home?[e.home]:[],...o].filter(({server:c})=>!n.has(c)&&n.add(c));await Promise.allSettled(a.map(c=>this.ask(
c)))}}};async function Hg(r){let e=new nf(r);return await e.askAll(),e.chains.map((t,n,s)=>({chain:t,server:e.servers.get(t.current.server)??null,isStopped:s.some(o=>wu(t,o))}))}async function Pg(r,e){
r.directory.expect(0,[e]);let[t,n]=[new nf(r),$t(r,e)],s=await t.ask(n);await t.askAll();let o=t.chains.filter(a=>s.contest(a)==="Undecided"),i=t.chains.find(a=>!o.includes(a))??s;return o.some(a=>Yp(
i,a))?await Vv(r,n,i,o):Xo(r,{skipped:0,records:i.records,card:null},!1),await si(r,t.reached),di(r)}async function Vv(r,e,t,n){let[{user:s},{group:o}]=[r,fs(t)],i={...jo(t,e.server),settles:Qp(t,n)},
{owner:a,owner_key:c}=gu(i,t),f=n.find(m=>m.owner===a&&m.provisions.owner_key===c)??t,[l,u]=[zt(s,f).signed(v.lossOrder,i),_c(s,v.lossOrder(i))],d={kind:"Reopen",chain:{skipped:0,records:t.records,card:null},
order:l,cosignature:u,is_rescue:!0},{value:p}=await at(e,d,"Chain",s.timeLimitMs),g=Er.verify(o,p.records);if(g.last===t.last)throw new He({kind:"NotAllowed"});if(!$r(g.records).includes(v.lossOrder(i)))
throw new Y("StaleChain");Xo(r,p,!0)}async function Dg(r,e){let[{user:t,directory:n},{chain:s,homes:o},i]=[r,await Wt(r),e?.server??null],a=!e||`${o[0]?.addresses}`==`${e.addresses}`;if(cs(t,s).provisions.standby===i&&a){e&&n.expect(0,[e]);
return}let c=await Tn(r,s),f=await ls(r,c,{kind:"Standby",value:i},e);if(f.last===c.last&&(n.card&&await wh(r,c,n.card.value.hint),e))throw new He({kind:"NotAllowed"});if(f.provisions.standby!==i)throw new Y(
"StaleChain");e&&n.expect(0,[e])}async function Fg(r,e){let{user:t}=r,{group:n,records:s,provisions:o}=cs(t,await sr(r));if(!o.standby)return null;let i=e?.server===o.standby?e:await qg(r,o.standby),a={
skipped:0,records:s,card:null},c=t.key.first.signed(v.endorsement,{server:i.server,group:n,chain:a}),f={kind:"Lag",word:c,cosignature:E0(t,v.endorsement(c.value))};return{server:i,lagS:(await at($t(r,
i),f,"Lag",t.timeLimitMs)).value}}async function jg(r,e){let{user:t,directory:n}=r,s=e??await qg(r,Ug(await sr(r)));n.expect(0,[s]);let[o,i]=[$t(r,s),n.chain],a=i?.owner===t.key.public&&Ug(i)===s.server,
c=cs(t,a?i:await Rn(r,o));if(c.provisions.standby===s.server)return hi(r,o,c,!0);if(c.current.server===s.server)return rf(r,s,!0);throw new Y("NoSuchTarget")}function Ug({provisions:r,current:e,records:t}){
let s=t.flatMap(o=>o.kind==="Amendment"?[o.amendment.value.change]:[]).some(({kind:o,value:i})=>o==="Standby"&&i===e.server);return r.standby??(e.copied!==null&&s?e.server:null)}async function qg(r,e){
if(!e)throw new Y("NoSuchTarget");let t=s=>s.server===e,n=r.directory.hints.find(t)??(await Wt(r)).homes.find(t);if(!n)throw new Y("StaleChain");return n}var sf=class extends Nc{handOff(e){return tf(this.parts,e,"NewTenure")}moveTo(e){return tf(this.parts,e,"Move")}moveDespiteLoss(e){return tf(this.parts,e,"MoveDespiteLoss")}finishHandoff(e){return nh(
this.parts,e)}async passOwnership(e,t){let n=async()=>{let o=e===this.id?await Tn(this.parts,(await Wt(this.parts)).chain):null,i=o&&zt(this.parts.user,o).signed(v.ownerChange,{...fs(o),owner:t});return{
kind:"PassOwnership",user:t,record:i}},s=await this.writer.writeOnceKnown(e,n());return e===this.id&&await Wt(this.parts).catch(()=>null)&&await si(this.parts),s}protectOwnership(){return oi(this.parts)}setStandby(e){
return Dg(this.parts,e)}standby(e){return Fg(this.parts,e)}rescue(e){return jg(this.parts,e)}reopen(e){return rf(this.parts,e)}branches(){return Hg(this.parts)}settle(e){return Pg(this.parts,e)}setStandingOrder(e){
return Ng(this.parts,e)}};var of="ff".repeat(32);function pi(r){return BigInt(`0x${r}`)}function Kg(r){return r===of?null:(pi(r)+1n).toString(16).padStart(64,"0")}function ms(r,e,t,n,s=o=>o){let i=(Array.isArray(n)?n.map(h=>({
first:h,last:h})):[n]).map(({first:h,last:d})=>[pi(h),pi(d)]),a=(h,d,p)=>h.filter(([g,m])=>d<=m&&p>=g),c=v.mapLeaf(r),f=[],l=0;function u(h,d,p){let g=e[l++];if(!g)return null;let m=a(p,h,d);switch(g.
kind){case"Empty":return Ee;case"Pruned":return m.length>0?null:g.value;case"Leaf":{let y=pi(v.mapPath(g.key));return y<h||y>d?null:(a(m,y,y).length>0&&f.push([g.key,g.value]),c([g.key,s(g.value)]))}case"\
Branch":{if(h===d)return null;let y=(h+d)/2n,w=u(h,y,m),k=w&&u(y+1n,d,m);return w&&k&&v.mapBranch([w,k])}}}return u(0n,pi(of),i)===t&&l===e.length?f:null}function $g(r,e,t,n){let{operation:s}=e;x(n.kind==="Listing"&&s.kind==="List","Shape");let o=Xr(r,v.ask(e),n.statement),{heads:i}=o.value,{header:a,roots:c,through:f,rows:l}=n,u=Mt(a);x(i.length===1&&
Lr(u,i[0])&&u.stream===s.stream,"Head"),x(v.state(c)===a.state,"Link.Roots"),x(l.kind===t,"Shape");let h={first:s.from,last:f},d=l.kind==="Roster"?Gv(ms(xr,l.value,c.roster,h,Jn)):l.kind==="Bans"?ms(_,
l.value,c.bans,h):ms(Di,l.value,c.invites,h);return x(d,"Rows"),x(d.length>0||f===of,"Range"),{statement:o,head:u,rows:d,next:Kg(f)}}function Gv(r){return r?.every(([,e])=>vn(e.naming))?r:null}function Wg(r,e,t){let[{operation:n},{statement:s,verdict:o}]=[e,Sn(r,e,t)];x(n.kind==="Offers"&&o?.kind==="Offers","Shape");let i=o.value,a=({circle:c,name:f},l)=>c>(i[l-1]?.circle??n.after)&&Je(f,O.
streamNameBytes);return x(i.every(a),"Shape"),{statement:s,offers:i,next:i[O.offers-1]?.circle??null}}function zg(r,e,t){x(t.kind==="Verdicts","Shape");let n=Xr(r,v.ask(e),t.value),{heads:s,verdicts:o}=n.value,[{operation:i},[a]]=[e,o];x(s.length===0&&o.length===1,"Shape"),x(i.kind==="Seal"&&a?.kind===
"Seal","Shape");let[{stream:c,tenure:f},l]=[i,a.value];return l?(x(l.content.kind==="Seal"&&l.author===r.tenures[f]?.key,"Seal"),x(It(l.author,Ft(r.group,c,l),l.signature),"Seal"),{statement:n,seal:{stream:c,
position:l.content.position,entry:l}}):{statement:n,seal:null}}function yh(r,e){let{members:t}=r.roots,n=r.tree.size-zs(r.messages)-t;return{head:Go(r),settings:e,members:t,edits:n<0n?0n:n,tip:r}}function af(r){return r.kind==="Read"?r.value:r.kind==="Members"?r.
want:null}async function mi(r,e,t,n,s){let{operation:o}=e,i=af(o);x(n.kind==="Snapshot"&&(o.kind==="Open"||i),"Shape");let a=Xr(r,v.ask(e),n.statement),{heads:c}=a.value,f=a.value.verdicts.at(-1),l=f?.
kind==="Pages"?f.value:null,u=a.value.verdicts.slice(0,l?-1:void 0),h=u.at(-1),d=new Map(h?.kind==="Returns"?h.value:[]);h?.kind==="Returns"&&u.pop();let p=o.kind==="Open",g=new Map((p?o.wants:i?[i]:[]).
map(L=>[L.stream,L]));x(u.length===(p?o.joins.length:0),"Shape");let m=u.map(L=>(x(L.kind==="Joined"||L.kind==="Refused","Shape"),L.kind==="Refused"?br(L.value):null));x(new Set(c.map(L=>L.stream)).size===
c.length&&n.streams.length===c.length,"Shape"),p?x((c[0]?.stream??r.group)===r.group,"Shape"):x(c.length===1&&c[0]?.stream===i?.stream,"Shape");let y=new _n(r),w=0,k=n.streams.map((L,J)=>{let j=c[J],F=j&&
g.get(j.stream),Q=F!==void 0&&g0(F.window),{tip:q,commits:K}=Jv(r,y,L,j,Q);x(ec(L.settings)===q.roots.settings&&vn(...L.settings.namings),"Settings");let $=new Yn(L.settings.losses,Le(r.current,0n));x(
$.fits(q.tree.size),"Settings");let A=Qv(e.user,q,L),N=o.kind==="Members"?o.users.map(Ie=>v.mapPath(Ie)):null,D=N?ms(xr,L.membership,q.roots.roster,N,Jn):[];x(D?.every(([,Ie])=>vn(Ie.naming)),"Rows");
let X=d.get(q.stream);x(X===void 0||A.floor<=X&&X<A.joined,"Membership");let ie=p&&(q.stream===r.group||(F?.known??null)!==null)?t1(r,y,q,L):null;r1(q,A,L,t.get(q.stream));let te=K??(L.page?y.span(q,L.
page.span,L.page.skips,Q):[]),be=[...te],Pe=L.page?y.justify(q,L.settings,L.page,te):[];new _r().checkPage(r,{state:{tip:q,settings:L.settings},storedMember:A,page:te});for(let Ie of te)e1(r,Ie,e.user,
A,L.settings),x(Ie.position===$.position(Ie.index),"Seal");return(L.page||w<O.pagesWeight)&&n1(te,F?.window??Bt(0),A.floor,q.tree.size),y.warrant(q.stream,A,[...te,...Pe],L.warrants),L.page&&(w+=Zv(L.
page)),{tip:q,settings:L.settings,member:A,rows:D??[],numbering:$,seal:ie,page:te,sent:be}});x(Xv(k.map(({sent:L})=>L))===l,"Pages");let b=k[0]?.page.at(-1);b&&s?.(b.position+1n);let E=await y.finish(),
M=k.map(({tip:L,settings:J,member:j,rows:F,numbering:Q,seal:q,page:K})=>({state:yh(L,J),member:Ws(j,Q),storedMember:j,rows:F.map(([$,A])=>[$,Ws(A,Q)]),numbering:Q,firstJoined:Q.position(d.get(L.stream)??
j.joined),seal:q&&E(q),page:K.map($=>E(Yv($,Q)))})),U=M.length===Pn;return{statement:a,refusals:m,streams:M,mayOmitCircles:U,disputed:[]}}function Vg(r,e){let t=r.streams.filter(e).map(({state:n})=>n.
head.stream);return{...r,streams:r.streams.filter(n=>!e(n)),disputed:t}}function Xv(r){let e=r.map(t=>{let n=t.flatMap(({purge:o},i)=>o===null?[]:[[BigInt(i),fe(o)]]),s=t.flatMap(({index:o},i)=>{let a=t[i+
1]?.index??o;return a>o+1n?[[o+1n,a]]:[]});return t[0]?{start:t[0].index,count:BigInt(t.length),withheld:n,skipped:s}:null});return e.some(Boolean)?v.pages(e):null}function Yv(r,e){return r.purge===null?
r:{...r,purge:e.position(fe(r.purge))}}function Zv({span:r,skips:e,purges:t}){return[r,...t].reduce((n,{slots:s})=>n+s.length+1536,e.length)}function Jv(r,e,t,n,s){let o=a=>{x(a&&Lr(Mt(a),n),"Head"),x(
ts(a)===r.current.number,"Tenure")};if(t.head){let{header:a,peaks:c,roots:f}=t.head;return o(a),{tip:Bu(r.group,a,Tr.EMPTY.fill(a.position,c),f)}}x(n&&t.page?.span.closing.length===0,"Head");let i=e.walk(
n.stream,t.page,s);return o(i.commits.at(-1)?.header),i}function Qv(r,{roots:e,tree:t},{settings:n,membership:s}){let o=v.mapPath(r),i=ms(xr,s,e.roster,{first:o,last:o},Jn)?.[0]?.[1];x(i&&vn(i.naming)&&
i.floor<=i.joined&&i.joined<t.size,"Membership");let a=n.full_since;return x(a===null||a>i.joined||i.floor===a,"Membership"),i}function e1(r,e,t,n,{seal:s}){let[{index:o,header:i},a,c]=[e,e.entry?.content,
r.current.number];if(o===n.joined)x(i.time===n.joined_at&&ds(e,t),"Membership");else if(o===n.floor){let h=a?.kind==="Set"&&a.value.kind==="History"&&a.value.value;x((a?.kind==="Create"?a.history:h)===
"Full","Membership")}let f=e.position>=Le(r.current,0n),[l,u]=s===null?[f,f]:[o>s,o>=s];x(l===i.tenure>=c&&u===ts(i)>=c,"Seal")}function t1(r,e,t,{seal:n,settings:s}){let o=r.current.number;if(!n)return x(
s.seal===null&&(t.stream!==r.group||o===0||r.current.copied!==null),"Seal"),null;let i=e.single(t,n),{header:a}=i;return x(a.class==="Seal"&&ts(a)===o&&a.position===s.seal,"Seal"),i}function r1(r,e,{known:t},n){
if(!n||(x(n.position<r.tree.size,"Rollback"),n.position<e.floor||Lr(Go(r),n)))return;x(t&&n.position<r.tree.size-1n&&Lr(Mt(t.header),n),"Fork");let s=Tr.EMPTY.fill(n.position,t.peaks);x(s?.root()===t.
header.tree&&r.tree.descendsFrom(s.push(n.id),t.closing),"Fork")}function n1(r,e,t,n){let{start:s,end:o}=Ys(e,t,n),[i,a]=[r[0]?.index,r.at(-1)?.index];if(i===void 0||a===void 0){x(s===o,"Range");return}
x(ti(e)||a-i+1n===BigInt(r.length),"Skipped"),x(s<=i&&a<o,"Range"),x(is(e)?i===s:a===o-1n,"Range"),x(r.filter(({header:c})=>c.class==="Message").length<=e.count,"Range")}async function xh(r,e,t,n){let[{head:s},{joined:o}]=[r.state,r.storedMember],i=p=>p.find(({index:g})=>g===o),[a,{stream:c}]=[i(r.page),s],f=a&&ds(a,t.userKey);if(f)return f;let l=async(p,g,m)=>{let{statement:y,
streams:w}=await mi(p,g,new Map(e===t.breaks?[[c,s]]:[]),m),k=e===t.breaks?i(w[0]?.page??[]):void 0,b=k&&ds(k,g.user);return x(b!==null,"Membership"),{statement:y,admitter:b}},u={stream:c,known:s.position,
window:{kind:"From",start:o,count:1}},{value:h,hangUp:d}=await t.ask({kind:"Read",value:u},l,{signal:n});if(d(),!h.answer.admitter)throw new Y("NoAccess");return h.answer.admitter}var s1=1e3;async function*Gg(r,[e,t],n,{isGap:s=!1,ofMessages:o=!1}){let i=t,a=new Set,c=()=>{for(let l of a)l.abort(n.reason)},f=l=>{let[u,h]=[new AbortController,{start:l,count:Math.min(Number(i-l),
s1)}],d,p=()=>{},g=new Promise(k=>{p=k}),m=k=>{g.then(()=>{s&&k<i&&!u.signal.aborted&&(d??=f(k))})};a.add(u);let y=o?{kind:"MessagesFrom",...h,end:i}:{kind:"From",...h},w=r(y,u.signal,{linked:m,turn:g}).
finally(()=>a.delete(u));return w.catch(()=>{}),{start:l,take(){return p(),w.then(k=>({view:k,ahead:d}))}}};n.addEventListener("abort",c);try{for(let l=e,u;l<i;){n.throwIfAborted();let{view:h,ahead:d}=await(u?.
start===l?u:f(l)).take();i=et(i,h.numbering.position(h.state.head.position+1n));let p=h.page.filter(({position:m})=>m<i),g=p.at(-1);if(!g)return;yield p,[l,u]=[g.position+1n,d]}}finally{n.removeEventListener(
"abort",c),c()}}function bh(r){return r instanceof Te&&["Rollback","Fork"].includes(r.failure)}function Xg(r,e){return r instanceof ne&&lr(r.errors).some(t=>t instanceof Te&&t.failure===e)}function vh(r){return r instanceof
De||r instanceof ne&&lr(r.errors).some(bh)}var gi=class extends Error{};async function Yg(r,{readAt:e,sealOf:t}){let{state:n,storedMember:s,page:o}=await e(r.position);if(r.position<s.floor||o.some(({
id:h})=>h===r.id))return null;let i=async h=>(await e(h)).page.find(({index:d})=>d===h),[a,c]=[s.floor,n.head.position];for(;a<c;){let h=(a+c)/2n,d=await i(h);if(!d)return null;ts(d.header)>r.tenure?c=
h:a=h+1n}if(a===s.floor){let h=await t(r.tenure);if(!h||h.position>=s.floor)throw new gi;return h}let f=await i(a);if(f?.entry?.content.kind!=="Seal"||f.header.tenure!==r.tenure||(await i(a-1n))?.id!==
f.header.previous)return null;let l={stream:f.stream,position:a,entry:f.entry};if(r.position>a)return l;let u=await i(r.position);return u&&u.id!==r.id?l:null}function Zg({value:r,signature:e}){let t=Pl(r.heads).slice(0,-1),n=new Map(r.heads.map(({id:s},o)=>[s,o]));return({id:s})=>{let o=n.get(s);if(o===void 0||t.length===0)return;let i=t.map((c,f)=>c[o>>f^
1]??Ee),a=[...r.verdicts,{kind:"Among",index:o,siblings:i}];return{value:{...r,heads:r.heads.slice(o,o+1),verdicts:a},signature:e}}}var cf=2*Pn,o1=3*cf;function Jg(r,e){let t=r.hidden();t.sort(([o],[i])=>+(o?.stream===e)-+(i?.stream===e));let n=t.flat().filter(({isOwn:o})=>o),s=t.map(o=>o.filter(({isOwn:i})=>!i)).filter(o=>o.length>
0);for(let o of n.slice(0,-cf))kh(r,[o]);for(let o of s.slice(0,-cf))kh(r,o);i1(r,s.slice(-cf))}function Qg(r,e){let t=new Map;for(let n of r.hidden().flat()){let s=n.statement;if(!(!s||s.value.heads.
length<2)){if(!t.has(s)){let o=e.tenures[s.value.tenure]?.key;t.set(s,o&&Et(o,v.statement,s)?Zg(s):null)}n.statement=t.get(s)?.(n)??s}}}function i1(r,e){let t=e.reduce((n,s)=>n+s.length,0);for(let n of e.
sort((s,o)=>o.length-s.length)){let s=n.slice(0,-1),o=s.at(-1);if(t<=o1||!o)return;let i=s.reduce((c,{tenure:f})=>Math.max(c,f),0),a=r.floor(o.stream);kh(r,s),r.add({stream:o.stream,position:o.position,
id:Ee,tenure:i}),r.setFloor(o.stream,a),t-=s.length-1}}function kh(r,e){let t=new Set(e);e[0]&&r.remove(e[0].stream,n=>t.has(n))}var to=class{limitMs;running=null;failure=null;constructor(e){this.limitMs=e}async untilDone(e,t,n=performance.now()){let s=!1;for(let o=e();o;o=e()){let[i,a]=[o,this.failure&&this.failure.at>=n?this.
failure:null],c=a?n+this.limitMs-performance.now():1/0,f=l=>[(this.running??this.run(i(l))).then(()=>!0)];if(c<=0||!await dt(f,c,t))throw a?.error;s=!0}return s}run(e){let t=n=>{this.running=null,n instanceof
ne?this.failure={at:performance.now(),error:n}:n===void 0&&(this.failure=null)};return this.running=e.then(()=>t(),t),e}};var a1=1e3,Sh=Bt(0),ew={joins:[],tail:null,expected:[],windowOf:()=>Sh},ff=class r{requester;cursors;heads=new Map;unasked=new Set;admitted=new Map;merged=new WeakSet;rewinds=0;tailing=!1;checks;pageSlotsMax=O.
slots;constructor(e,t=new Zs){this.requester=e,this.cursors=t,this.checks=new to(e.timeLimitMs)}saved(){let e=i=>[...i].filter(a=>this.lasts(a)),[t,n]=[e(this.heads.values()),e(this.requester.ledger.receipts.
all())],s=n.filter(({isOwn:i})=>i).map(({id:i})=>i),o=new Set([...t,...n].flatMap(({statement:i})=>i??[]));return{heads:t,receipts:n,own:s,statements:[...o]}}restore(e){let{heads:t,receipts:n}=fi(e);for(let s of t)
this.hold(s);for(let s of n)this.requester.ledger.receipts.add(s)}merge(e){let[{heads:t,receipts:n},s]=[fi(e),this.requester.ledger.receipts],o=({stream:i,position:a,tenure:c,id:f})=>{let l=this.heads.
get(i);return(!l||a>l.position&&c>=l.tenure)&&!s.of(i).some(h=>h.id===f)};for(let{stream:i,position:a}of t)s.remove(i,c=>this.merged.has(c)&&c.position<a);for(let i of[...t,...n].filter(o))this.merged.
add(i),s.add(i)}lasts({stream:e,isOwn:t=!1}){return t||!this.unasked.has(e)}has(e){return this.heads.has(e)||this.requester.ledger.receipts.of(e).length>0}hold(e,t,n=[]){let{receipts:s}=this.requester.
ledger,o=this.heads.get(e.stream),i=({id:a})=>a===e.id||a===t?.id||n.some(c=>c.id===a);s.remove(e.stream,i),!o||i(o)?this.heads.set(e.stream,e):s.add(e)}hide(e,t){let{receipts:n}=this.requester.ledger,
s=this.heads.get(e);if(s&&s.position<t&&(this.heads.delete(e),n.add(s)),n.remove(e,o=>o.position<t&&!this.lasts(o)),t===Vr){for(let o of[this.unasked,this.admitted])o.delete(e);this.requester.ledger.hindsight.
leave(e)}n.setFloor(e,t)}snapshotOf({expected:e,windowOf:t,joins:n,tail:s},o){let i=()=>[...new Set([...this.heads.keys(),...e])],a=()=>i().map(c=>this.want(c,t(c)));return this.snapshot(()=>({kind:"O\
pen",joins:n,wants:a(),tail:s,home:null}),o)}async open(e,t){let{disputed:n}=this.requester.ledger;for(let[s,o]=[new Set(n.keys()),this.rewinds];;)try{return await this.confirmed(e,t)}catch(i){let a=[
...n.keys()].filter(c=>!s.has(c));if(a.length===0||!vh(i)||this.rewinds>o)throw i;for(let c of a)s.add(c)}}async confirmed(e,t,n=[]){let s=await this.snapshotOf(e,t),{answer:o,breaks:i}=s.value;for(let a of o.
streams){let{stream:c}=a.state.head;try{this.has(c)||await this.admit(a,i,o.statement,t.signal),await this.checkReceipts(a,t.signal);let f=e.windowOf(c);is(f)&&await this.checkFloor(a,i,f,t.signal)}catch(f){
if(s.hangUp(),!wi(f)||n.includes(c)&&i===this.requester.breaks)throw f;return this.confirmed(e,t,[...n,c])}}return s}async admit(e,t,n,s){let{head:o}=e.state,i=await xh(e,t,this.requester,s);if(t!==this.
requester.breaks)throw new Y("NoAccess");i!==this.requester.userKey&&this.unasked.add(o.stream),this.hold({...o,tenure:n.value.tenure,statement:n},void 0,e.page)}async probe(e){let{value:t,hangUp:n}=await this.
open(ew,{signal:e});return n(),t.answer}async read(e,t,n,s=!1,o={}){let i=[..."start"in t?[t.start]:[],..."end"in t?[t.end]:[]];for(let a=0;a<3;a++){let c=this.requester.losses.numbering(e),f=await this.
readIndexes(e,$u(t,l=>c.index(l)),n,{isGap:s,...o});if(i.every(l=>f.numbering.index(l)===c.index(l)))return f}throw new ne([new ze("the group's authority",new Te("Settings"))])}async readIndexes(e,t,n,s){
let{breaks:o}=this.requester,i=await this.readPage(e,t,n,s);try{return await this.checkReceipts(i,n),await this.checkFloor(i,o,t,n),i}catch(a){if(!wi(a)||o===this.requester.breaks)throw a;return this.
readIndexes(e,t,n,s)}}async checkFloor(e,t,n,s){let[{stream:o,position:i},{floor:a,joined:c}]=[e.state.head,e.storedMember];n.kind==="MessagesBefore"&&e.page.length>0||a<=Ys(n,0n,i+1n).start||this.admitted.
get(o)===c||(await xh(e,t,this.requester,s),t===this.requester.breaks&&this.admitted.set(o,c))}async makeRoomForReceipt(e,t,n){let{receipts:s}=this.requester.ledger,o=()=>{let i=s.floor(e);return s.within(
e,i,Vr).length<hm?null:s.oldestWindow(e,i,Vr)};try{return await this.readReceipts(e,Vr,o,t,n)}catch(i){if(!wi(i)&&!this.requester.ledger.disputed.has(e))throw i;return(await this.snapshotOf(ew,{signal:t})).
hangUp(),await this.readReceipts(e,Vr,o,t,n),!0}}checkReceipts({state:{head:e},storedMember:t},n){return this.checkReceiptsIn(e.stream,t.floor,e.position,n)}async checkReceiptsIn(e,t,n,s){let{receipts:o}=this.
requester.ledger,i=()=>o.oldestWindow(e,et(o.floor(e),t),n);await this.readReceipts(e,t,i,s)}readReceipts(e,t,n,s,o){let i=c=>async f=>{let{floor:l}=(await this.readPage(e,c,f)).storedMember;if(this.requester.
ledger.receipts.within(e,t,l).length>0)throw new Y("NoAccess")},a=()=>{let c=n();return c&&i(c)};return this.checks.untilDone(a,s,o)}async readPage(e,t,n,s={}){let[o,i]=[Math.min(t.count,this.pageSlotsMax),
performance.now()],a=0,c=f=>{a+=f};try{let f=()=>({kind:"Read",value:this.want(e,{...t,count:o})}),{value:l,hangUp:u}=await this.snapshot(f,{...s,signal:n,heard:c});return u(),o===this.pageSlotsMax&&performance.
now()-i<this.requester.timeLimitMs/4&&(this.pageSlotsMax=Math.min(2*o,O.slots)),l.answer.streams[0]}catch(f){let l=Math.floor(a/O.bodyBytes);if(!(f instanceof ne)||l===0||o<=1)throw f;return this.pageSlotsMax=
Math.ceil(Math.min(l,o)/2),this.readPage(e,{...t,count:this.pageSlotsMax},n,s)}}pages(e,t,n,s,{isGap:o=!1,ofMessages:i=!1}={}){return Gg((c,f,l)=>this.read(e,c,f,o,l),[t,n],s,{isGap:o,ofMessages:i})}async members(e,t,n){
let s=new Map;for(let o=0;o<t.length;o+=O.namedUsers){let i=t.slice(o,o+O.namedUsers),a=()=>({kind:"Members",want:this.want(e,Sh),users:i}),{value:c,hangUp:f}=await this.snapshot(a,{signal:n});f();let l=c.
answer.streams[0];await this.checkReceipts(l,n);for(let[u,h]of l.rows)s.set(u,h)}return s}async*list(e,t,n){let s=Ee;for(;s!==null;){let o={kind:"List",stream:e,map:t,from:s,rows:a1},[i,{breaks:a}]=[this.
heads.get(e),this.requester],c=[...this.requester.ledger.receipts.of(e),...i?[i]:[]],f=(p,g,m)=>{let y=$g(p,g,t,m);return a===this.requester.breaks&&tw(c,[y.head]),y},{value:l,hangUp:u}=await this.requester.
ask(o,f,{signal:n}).catch(p=>this.yieldToSeals(p,n,e));u(),this.checkUndisputed(e);let h={...l.answer.head,tenure:l.chain.current.number,statement:l.answer.statement};h.id!==this.heads.get(e)?.id&&this.
requester.ledger.receipts.add(h),await this.checkReceiptsIn(e,h.position,h.position+1n,n);let d=this.requester.losses.numbering(e);d.base!==Le(l.chain.current,0n)&&({numbering:d}=await this.read(e,Sh,
n)),l.breaks===this.requester.breaks&&(yield{rows:l.answer.rows,numbering:d},s=l.answer.next)}}async*offers(e){let t=Ee;for(;t!==null;){let{value:n,hangUp:s}=await this.requester.ask({kind:"Offers",after:t},
Wg,{signal:e});s(),yield*n.answer.offers,t=n.answer.next}}want(e,t){return{stream:e,known:this.heads.get(e)?.position??null,window:t}}async yieldToSeals(e,t,n){let{chain:s,ledger:o}=this.requester;if(!s||
!vh(e))throw e;n&&this.checkUndisputed(n),Xg(e,"Fork")&&await this.seekProof(t);let i=new r(this.requester.blank()),a=({stream:u,tenure:h})=>h<s.current.number&&!o.disputed.has(u),c=[...this.heads.values(),
...o.receipts.all()].filter(a);c.sort((u,h)=>Number(u.position-h.position));let f=e instanceof De?[e]:[];for(let u of new Set(c.map(({stream:h})=>h))){let h={readAt:p=>i.readPage(u,{kind:"From",start:p,
count:1},t),sealOf:async p=>{let{value:g,hangUp:m}=await this.requester.ask({kind:"Seal",stream:u,tenure:p},zg,{signal:t});return m(),g.answer.seal}},d=0n;try{for(let p of c.filter(g=>g.stream===u)){d=
p.position;let g=await Yg(p,h);if(!g)continue;let m=c.map(y=>y.tenure===p.tenure?o.beyondSeal(s,y,g):null);f.push(new De(m.find(Boolean)??null)),this.giveUp(p,et(p.position,g.position),i.heads.get(u));
break}}catch(p){if(wi(p))continue;if(p instanceof gi){u!==s.group&&o.disputed.set(u,d);continue}if(f.length===0)throw p;break}}throw n&&f.length===0&&this.checkUndisputed(n),o.proof?.tenures.every(u=>u===
s.current.number)&&f.every(u=>u===e)&&f.push(new De(o.proof?.evidence??null)),f.find(({evidence:u})=>u)??f[0]??e}checkUndisputed(e){if(this.requester.ledger.disputed.has(e))throw new De(null)}withoutDisputed(e){
let{disputed:t}=this.requester.ledger,n=Vg(e,({state:s,storedMember:o})=>o.floor<=(t.get(s.head.stream)??-1n));for(let s of t.keys())n.disputed.includes(s)||t.delete(s);for(let s of n.disputed)this.hide(
s,Vr);return n}async seekProof(e){let{requester:t,heads:n}=this,s=async(o,i,a)=>{let c=await mi(o,i,new Map,a);return t.ledger.keepProof(o,n,a),c};for(let{stream:o,position:i,statement:a}of[...n.values()]){
if(t.ledger.proof)return;if(!a)continue;let c={stream:o,known:null,window:{kind:"From",start:i,count:1}};try{(await t.ask({kind:"Read",value:c},s,{signal:e})).hangUp()}catch(f){if(!wi(f))return}}}giveUp({
stream:e,tenure:t},n,s){this.heads.get(e)?.tenure===t&&this.heads.delete(e),this.requester.ledger.forget(e,t),s&&this.hold(s),this.cursors.rewind(e,this.requester.losses.numbering(e).position(n)),this.
rewinds++}crossLoss(e,t){let{ledger:n,losses:s}=this.requester;s.setAside(e,[...this.heads.values(),...n.receipts.all()]);for(let f of[this.heads,this.unasked,this.admitted,n])f.clear();let i=e.tenures.
filter(({copied:f,record:l})=>f!==null&&!t.has(l)).find(({loss:f})=>t.tenures.some(l=>l.loss===f)),{cursors:a,left:c}=this.cursors.saved();if(i)for(let[f]of[...a,...c])this.cursors.rewind(f,Le(i,0n))}snapshot(e,t){
let n=e(),s=af(n)?.stream;return this.continuation(e,t).catch(o=>this.yieldToSeals(o,t.signal,s))}async continuation(e,{linked:t,turn:n,...s}){let{ledger:o}=this.requester,{receipts:i}=o,a=({stream:E})=>!o.
disputed.has(E),c=()=>({operation:e(),held:new Map([...this.heads].filter(([,E])=>a(E))),promised:i.all().filter(a),breaks:this.requester.breaks}),{operation:f,held:l,promised:u,breaks:h}=c(),d=()=>(h!==
this.requester.breaks&&({operation:f,held:l,promised:u,breaks:h}=c()),f),p=new WeakMap,g=async(E,M,U)=>{try{let L=await mi(E,M,l,U,t);return tw(u,L.statement.value.heads),p.set(L,U),L}catch(L){throw bh(
L)&&o.keepProof(E,l,U),L}},m=await this.requester.ask(d,g,s).finally(()=>n),{chain:y}=m.value;if(y.current.record!==this.requester.chain?.current.record)return m.hangUp(),this.continuation(e,s);let w=f.
kind==="Open"?this.withoutDisputed(m.value.answer):m.value.answer,{statement:k}=w;try{let E=af(f);E&&this.checkUndisputed(E.stream);let M=w.streams.flatMap(({page:U})=>U);o.record(y,k,M);for(let U of w.
streams)o.hindsight.checkPage(y,U)}catch(E){throw m.hangUp(),E instanceof Te?new ne([new ze("the group's authority",E)]):(o.keepProof(y,l,p.get(m.value.answer)),E)}let b=f.kind!=="Open"||this.hasRoomFor(
k.value.heads);for(let{state:E,storedMember:M,page:U,numbering:L}of w.streams){let{survivors:J,rewind:j}=this.requester.losses.follow(y,E.head.stream,L);for(let Q of J)i.add(Q);if(j!==null&&this.cursors.
rewind(E.head.stream,j),!b&&E.head.stream!==y.group&&!this.has(E.head.stream))continue;let F=l.get(E.head.stream);this.hide(E.head.stream,M.floor),i.trees.set(E.head.stream,E.tip.tree),this.hold({...E.
head,tenure:y.current.number,statement:k},F&&F.position>=M.floor?F:void 0,U)}if(f.kind==="Open"){let E=new Set(w.streams.map(({state:M})=>M.head.stream));for(let{stream:M}of[...l.values(),...u])E.has(
M)||this.hide(M,Vr)}return Jg(i,y.group),Qg(i,y),{...m,value:{answer:w,chain:y,breaks:h}}}hasRoomFor(e){let t=[...this.heads.values(),...this.requester.ledger.receipts.all(),...e];return new Set(t.map(
({stream:n})=>n)).size<=Pn}};function wi(r){return r instanceof Y&&r.refusal==="NoAccess"}function tw(r,e){let t=new Map(e.map(({stream:n,position:s})=>[n,s]));for(let{stream:n,position:s}of r)x(s<=(t.
get(n)??s),"Rollback")}var c1=5,lf=class{parts;courier;removals;restoring=null;last=Promise.resolve();constructor(e,t){this.parts=e,this.courier=t,this.removals=new us(e.requester,"Removals")}restoreRemovals(){return this.removals.
work()===0?null:(this.restoring??=this.runRounds(this.removals,!1).finally(()=>{this.restoring=null}),this.restoring)}dismiss(e){let t=this.listed(e);t&&this.parts.requester.record.change(t,pc)}repeat(e){
let t=this.last.then(()=>this.repeatNow(e));return this.last=t.catch(()=>{}),t}listed({addressed:e,position:t}){let{fates:n}=this.parts.requester,s=n.at(e.stream,t);return s&&n.listed(s)?s:void 0}async repeatNow(e){
let{keeper:t,requester:n,reader:s,directory:o}=this.parts;await t.persist();let[{record:i},a]=[n,this.listed(e)];if(!a)return null;i.change(a,{status:{kind:"Waiting"},judged:n.chain?.current.record??null,
isTold:!1});let c=await this.runRounds(new us(n,a),uc(e.addressed.entry.content)),f=i.latest(a);if(!f||f.status.kind==="Sent"||f.status.kind==="Discarded")return c;if(this.isNeedless(f))return i.change(
f,{isTold:!0}),null;if(f.status.kind==="Refused")throw Mr(e.addressed,f.status.refusal);if(f.status.kind==="OverQuota")throw new At(f.status.quota);let l=(await s.probe(Z())).streams.map(({state:u})=>u.
head.stream);throw l.includes(f.stream)?new Ot([f.addressed??e.addressed],new Y("DeadlinePassed")):l.includes(o.group)?new Y("NoAccess"):new Or}isNeedless({status:e,addressed:t,stream:n,number:s}){if(e.
kind!=="Refused"||!t)return e.kind==="Lost";if(e.refusal!=="NoSuchTarget")return e.refusal==="AlreadyMember";let o=t.entry.content;return this.parts.requester.record.all().some(i=>{let a=i.stream===n?
vt(i):null;return o.kind==="Kick"?a?.kind==="Unban"&&a.user===o.user&&s<i.number:o.kind==="Unban"?a?.kind==="Kick"&&a.user===o.user&&i.number<s:o.kind==="Revoke"&&a?.kind==="Invite"&&a.key===o.key})}async runRounds(e,t){
let n;for(let[s,o]=[e.work(),0];s>0;s=e.work())if(t&&await this.restoreRemovals(),n=(await this.courier.round(e)).at(-1),o=e.work()<s?0:o+1,o>c1)throw new ne([new Error("the authority gives no final v\
erdict")]);return this.parts.hastenOutbox(),n??null}};var f1=r=>["Lied","Declined"].includes(`${Da(r)}`),uf=class{router;probeErrors=[];sourceErrors=[];checkErrors=[];homeHasSpoken=null;errand=new AbortController;challenge=null;constructor(e){this.router=
e}act(e){let{router:t}=this;e.type==="Probe"?this.probe(e.limit):e.type==="Search"?this.search(e.source,e.limit):e.type==="Check"&&t.user.home?this.check(t.user.home,e.limit):e.type==="Vouch"?this.vouch():
e.type==="Cancel"?this.errand.abort():e.type==="Close"&&t.authority?.disconnect()}heed(e,t){let{directory:n,user:s}=this.router;e.kind==="Chain"&&n.learn(e.value,s.home?.server);let o=e.kind==="Status"&&
e.value.kind==="Check"&&e.value.value;return o&&o.server===n.chain?.current.server&&(this.challenge={asked:o,address:t},this.router.tell({type:"Challenged"})),e.kind==="Chain"}async pingUntilSilent(e,t){
let{directory:n}=this.router,s=o=>e.call({kind:"Chain",group:n.group,...n.held},o);for(;;){await Dt(O.idleStatusRepeatMs+O.statusPeriodMs,t);let{outcome:o}=await Ct(s,Rr(0),t);if(o==="Silent"||o==="Fa\
iled")return}}async probe(e){let{signal:t}=this.renew(),n=i=>this.time(null,i,e),{outcome:s,errors:o}=await Ct(n,e,t,this.router.authority??void 0);t.aborted||(this.probeErrors=o,this.router.tell({type:"\
Probed",outcome:s}))}async check(e,t){let n=new AbortController;this.homeHasSpoken=Dt(O.firstStatusMs+e.path.timeoutMs(),n.signal).catch(()=>{});let s=(a,c)=>{let f=this.heed(a,c);if(n.abort(),a.kind===
"Status"&&a.value.kind==="CutOff")throw new Error("it is cut off");return f},{outcome:o,errors:i}=await Ct(a=>this.time(e,{...a,isInterim:s},t),t,Z());n.abort(),this.checkErrors=i,this.router.tell({type:"\
Checked",outcome:o})}async time(e,t,n){let s=e??this.router.authority;if(!s)throw new Error("no address to call");let{request:o,accept:i}=this.router.askTime(e?.server??null,n),{first:a}=await s.call(
o,t);if(await i(a)===null){if(e||s===this.router.authority)throw new Error("its tenure has ended");return this.time(null,t,n)}}async search(e,t){let{router:n}=this,{directory:s,user:o}=n,{signal:i}=this.
renew(),a=n.authority?.addresses.join(),c=[...s.searchLinks().filter(g=>g.addresses.join()!==a),...o.home?[o.home]:[]],[f,l]=[c[e],performance.now()],u=e>0?this.sourceErrors:[];f&&this.sourceErrors.length===
0&&(this.sourceErrors=[new ze(`${f.addresses}`,"no answer")]);let{outcome:h,errors:d}=f?await Ct(g=>s.ask(f,g),t,i,f):await Promise.resolve({outcome:"Failed",errors:[]});if(f&&h==="Answered"&&n.corroboration.
heard(f,performance.now()-l),f!==o.home&&!(f?.server===n.authority?.server&&n.isDirect)&&f?.disconnect(),i.aborted)return;this.sourceErrors=[...u,...d];let p=e+1>=c.length;p&&!n.authority&&n.failHopeless(
g=>s.usable?f1(g):!!bu(this.sourceErrors)),n.tell({type:"Searched",outcome:h,is_last:p})}async vouch(){let[{authority:e,user:t},n]=[this.router,this.challenge];if(!e||!t.home||!n)return;let s=t.home.at(
n.address);await Ct(async i=>{let{first:a}=await e.call({kind:"Attest",value:n.asked.nonce},i);a.kind==="Attested"&&await s.call({kind:"Reached",value:a.value},i)},Rr(0),Z()),this.router.isDirect||e.disconnect()}renew(){
return this.errand=new AbortController,this.errand}};var hf=class{router;request;terms;caller;errors={Home:[],Direct:[]};way="Home";isAnswered=!1;calls={};abort=()=>this.reject(this.terms.signal.reason);constructor(e,t,n,s){this.router=e,this.request=t,
this.terms=n,this.caller=s,n.signal.addEventListener("abort",this.abort)}send(e,t){let n=e==="Home"&&this.calls.Home?.signal.aborted===!1;this.drop("Direct",e),n&&this.terms.lane==="live"&&t?.disconnect();
let s=new AbortController;[this.calls[e],this.way]=[s,e];let{signal:o}=s;t&&this.ask(e,t,o).catch(i=>o.aborted||this.reject(i))}reopen(){this.calls[this.way]?.abort(this.way==="Home"?new Error("the ho\
me has failed a request"):new Ks)}reject(e){this.isAnswered||(this.hangUp(),this.caller.reject(e))}hangUp(){this.terms.signal.removeEventListener("abort",this.abort),this.drop("Home","Direct"),this.router.
end(this.request)}drop(...e){for(let t of e)this.calls[t]?.abort()}async ask(e,t,n){let{router:s,request:o,terms:i}=this,a=i.attempt(e==="Home"?t.server:null,s.timeLeftMs(o));this.errors[e].length===0&&
(this.errors[e]=[new ze(t.addresses.join(),"no answer")]);let c=i.purpose??(i.lane==="history"||i.kind==="Reopen"?"Upkeep":"Live");s.corroboration.askAhead(e,c);let f;try{f=await t.call(a.request,{lane:i.
lane,wanted:s.corroboration.wanted(e,c),signal:n,isInterim:(h,d)=>{let p=this.heed(e,h,d);return p&&s.corroboration.askAhead(e,c),p},heard:h=>{i.heard?.(h),this.tell(e,{Heard:h})},silent:()=>{i.troubled?.(),
this.tell(e,"Silent")}})}catch(h){if(n.aborted||!(h instanceof ne))throw h;return this.fail(e,h.errors)}let{first:l,address:u}=f;l.staples&&await s.corroboration.takeStaples(t,e,c,l.staples),l.kind!==
"Problem"&&l.kind!=="Chain"&&await s.corroboration.wait(e,c,s.timeLeftMs(o),n),e==="Direct"&&await s.errands.homeHasSpoken,n.throwIfAborted(),l.kind==="Problem"&&l.value.kind==="UnknownGroup"&&t.avoid(
u);try{let h=await a.accept(l);if(n.aborted)return;h===null?this.discard(e,t,f):this.win(e,h,t,f)}catch(h){n.aborted||this.fail(e,[new ze(u,h)])}}discard(e,t,{address:n,first:s}){this.drop(e),this.terms.
lane==="live"&&s.kind==="Snapshot"&&t.disconnect([n]),this.fail(e,[new ze(n,new Error("its tenure has ended"))])}win(e,t,n,{address:s,next:o}){let{router:i}=this,a=e==="Direct"&&this.calls.Home?.signal.
aborted===!1;this.drop(e==="Home"?"Direct":"Home"),a&&i.user.home?.disconnect(),[this.isAnswered,this.way]=[!0,e],this.tell(e,"Answered"),this.caller.resolve({value:t,isViaHome:e==="Home",hangUp:()=>this.
hangUp(),next:async(c,f)=>{let h=await o(c,d=>i.errands.pingUntilSilent(n.at(s),d),d=>(f(),n.avoid(s),i.exchange("live",{signal:d,purpose:"Upkeep"},i.askTime).then(({hangUp:p})=>p(),()=>{}))).catch(d=>{
if(d instanceof Ks)return{kind:"Renew"};throw d});return h?.kind==="Status"&&this.heed(e,h,s),h},end:c=>{c&&!this.calls[e]?.signal.aborted&&n.avoid(s),this.fail(e,[new ze(s,c)]),this.hangUp()}})}heed(e,t,n){
let{router:s}=this;if(e==="Direct")return!1;if(t.kind==="Status"){let o=t.value.kind!=="Waiting"&&t.value.kind!=="Idle";o&&!this.isAnswered&&this.terms.troubled?.(),o&&(this.errors.Home=[new ze(n,"it \
cannot reach the group's authority")]);let i=s.directory.usable&&!s.authority;t.value.kind==="CutOff"&&!i&&this.fail(e,this.errors.Home,"CutOff")}return s.errands.heed(t,n)}fail(e,t,n=Da(t)){this.calls[e]?.
abort(t[0]),this.errors[e]=t,this.tell(e,{Failed:n==="Unavailable"&&this.terms.isGap?{Busy:0}:n}),!this.isAnswered&&Object.values(this.calls).every(s=>s.signal.aborted)&&this.terms.troubled?.()}tell(e,t){
this.router.tell({type:"Call",request:this.request,way:e,news:t})}};var l1=1.5,df=class{user;directory;askTime;errands;corroboration;id;exchanges=new Map;place=null;constructor(e,t,n){this.user=e,this.directory=t,this.askTime=n,this.id=e.dispatcher.add(this),this.errands=
new uf(this),this.corroboration=new Dc(e,t),t.changed=()=>this.noteChange()}get authority(){let{authority:e}=this.directory;return e?.addresses.length?e:null}get isDirect(){return[...this.exchanges.values()].
some(({way:e})=>e==="Direct")}get isAtHome(){return this.user.dispatcher.isAtHome(this.id)}get isRelayed(){return this.isAtHome&&this.directory.isRelay(this.user.home?.server??null)}exchange(e,t,n){return new Promise(
(s,o)=>{let{signal:i,isGap:a,limitMs:c=this.user.timeLimitMs*(a?l1:1)}=t,f=t.kind??(a?"Gap":"Plain");i.throwIfAborted(),this.noteChange();let l=this.user.dispatcher.hold(this);this.exchanges.set(l,new hf(
this,l,{...t,lane:e,attempt:n},{resolve:s,reject:o}));let u=Math.min(Math.max(Math.ceil(c),0),Number.MAX_SAFE_INTEGER);this.tell({type:"Begin",request:l,kind:f,limit:u})})}end(e){this.user.dispatcher.
release(e),this.exchanges.delete(e)&&this.tell({type:"End",request:e})}timeLeftMs(e){return this.user.dispatcher.timeLeftMs(this.id,e)}tell(e){this.user.dispatcher.tell(this.id,e)}act(e){let t="reques\
t"in e?this.exchanges.get(e.request):this.errands.act(e);t&&(e.type==="Send"?t.send(e.way,e.way==="Home"?this.user.home:this.authority):e.type==="Reopen"?t.reopen():t.reject(this.errorOf(t.errors)))}failHopeless(e){
for(let t of this.exchanges.values())e(t.errors.Home)&&t.reject(this.errorOf(t.errors))}noteChange(){let{authority:e,directory:t,place:n}=this,s=`${t.tenure} ${t.usable?.current.key} ${e?.addresses}`;
if(this.place={name:s,authority:e,hints:t.hints},n?.name!==s?this.tell({type:"Moved",is_located:e!==null}):n.hints!==t.hints&&this.tell({type:"Hinted"}),n?.authority?.server!==e?.server){for(let o of this.
exchanges.values())o.isAnswered&&o.way==="Direct"&&o.reopen();n?.authority?.disconnect()}}errorOf({Home:e,Direct:t}){let{checkErrors:n,probeErrors:s,sourceErrors:o}=this.errands,i=[...e,...this.directory.
usable?t.length>0?t:s:o];this.user.dispatcher.isAtHome(this.id)||i.push(...n.filter(({cause:c})=>it(c,"NotRegistered")));let a=this.user.home?.server===this.directory.chain?.current.server;return zn(i,
t.length>0?t:a?e:[])}};async function rw(r,e,t,n){x(n.kind==="Tail","Shape");let{heads:s,request:o,tenure:i}=n.statement.value,a=s[0]&&t.get(s[0].stream);x(a,"Shape");let c=ac(r,n.statement);x(o===null,"OtherRequest");let f=new _n(
r),l=[],{tip:u,settings:h}=a,d=u.tenure;for(let m of n.steps){if(m.kind==="Slots"){let y=f.link(u,m.value,O.slots-l.length);for(let w of y.commits)uh(w,h),hh(w,h),w.entry&&(h=Bc(h,w.entry,w.index)),d=
w.header.tenure,l.push(w);u=y.tip}else u=f.skip(u,m.value,e);x(ec(h)===u.roots.settings,"Settings")}x(!f.isOwedASlot,"Skipped"),x(s.length===1&&Lr(Go(u),s[0]),"Head"),x(i>=d,"Tenure"),dh(l),x(vn(...h.
namings),"Settings"),new _r().check(r,l),f.warrant(u.stream,null,l,n.warrants);let p=await f.finish(),g=Ag(l).filter(({header:m})=>e!=="Heads"||m.class!=="Message");return{statement:c,commits:g.map(p),
state:yh(u,h)}}var pf=class{cursors;group;delivered=new Map;constructor(e,t){this.cursors=e,this.group=t;let n=e.saved();for(let[s,{messages:o}]of[...n.cursors,...n.left])this.delivered.set(s,o)}get hasMetLoss(){let{
delivered:e,cursors:t}=this;return[...e.values()].some(n=>n>fe(n))||[...t.trails.values()].some(n=>n.loss>0)}hasUntold(e){return[...this.cursors.trails.values()].some(t=>new as(t).settleUnseen(Vu(e)))}settle({
streams:e},t,n){let{cursors:s}=this,o=new Map;for(let i of s.isResumed?e:[])o.set(i.state.head.stream,this.settleShown(i,t.current.loss,n));for(let[i,a]of s.trails){let c=!o.has(i)&&a.loss!==t.current.
loss&&a.settleUnseen(Vu(t));c&&(o.set(i,[c]),this.group.rewind(i,c.start),this.delivered.delete(i))}return[...o].flatMap(([i,a])=>a.map(c=>({stream:i,...c})))}settleShown({state:e,numbering:t,member:n,
firstJoined:s},o,i){let{stream:a}=e.head,[c,f]=[this.cursors.progress(a),this.cursors.trails.get(a)],l=this.delivered.get(a)??c?.messages??0n,u=et(l,c?.messages??l);this.delivered.set(a,t.renumbered(u));
let h=i||u<l||!this.cursors.get(a)?t.lostSince(u,l):[],d=f&&f.loss!==o?f.settleShown(o,t):[],p=f?.fallTo(n.floor);if(p){let{commits:g,messages:m}=p[1].messages===0n?pr(s):p[1];this.group.rewind(a,m,g),
this.delivered.delete(a),d.push({start:p[0],end:t.keptBefore(u)})}return[...h,...d.filter(g=>g.start<g.end&&(u===l||g.start<u))]}};async function*nw(r,e,t,n){let s=r.flatMap(({view:{state:o,numbering:i,page:a},cursor:c})=>{let[f,l]=[c.messages,i.position(o.head.position+1n)];return f<l&&a.at(-1)?.index!==o.head.position?[()=>t.read(
o.head.stream,{kind:"MessagesBefore",start:f,end:l,count:e},n,!0)]:[]});for(;s.length>0;)for(let{state:o,page:i}of await Promise.all(s.splice(0,8).map(a=>a()))){let a=i.filter(({isSkippable:c})=>!c);a.
length>0&&(yield{kind:"Newest",stream:o.head.stream,commits:a})}}var u1=800,sw=r=>r.filter(({header:e})=>e.class==="Message"),ow=r=>sw(r).filter(({entry:e})=>e);function iw(r,e){let t=sw(e);return t.length<r.count||2*ow(e).length>=r.count?w0(r,e.filter(({header:n})=>n.
class!=="Purge").length,t.length):e.find(({position:n})=>n===t[0]?.purge)?.entry?.content.kind==="Expire"?0:Math.max(Math.min(t.length,u1-t.length),0)}function aw(r,e){let t=ow(e).at(-r.count);return t?
e.slice(e.indexOf(t)):e}var Eh=1e4,h1=2e3,mf=class{parts;wake;isAnswered=!0;dueAt;underWay=[];outcomes=[];owed=null;receipt=null;newestReceipt=null;removals=new Map;lapse=null;constructor(e,t){this.parts=e,this.wake=t,this.dueAt=
this.nextDue()}hasten(){this.dueAt=Number.NEGATIVE_INFINITY,this.wake()}retry(){this.isAnswered||(this.dueAt=Math.min(this.dueAt,performance.now()+Eh*Math.random()))}settle(){this.lapse||(this.lapse={
at:performance.now()+Hc.alone,isChecked:!1},this.parts.requester.restsOnVouches&&(this.dueAt=Math.min(this.dueAt,this.lapse.at))),this.removals.clear(),[this.owed,this.isAnswered]=[null,!0],this.outcomes=
this.outcomes.filter(e=>"error"in e&&e.error instanceof De)}noteRemoval({stream:e,position:t}){this.removals.set(e,t)}noteReceipt(e){this.newestReceipt=e,this.wake()}waited(e){for(let t of[this.owed,this.
receipt])t&&(t.graceMs-=e)}poll(e,t){for(let s of this.outcomes.splice(0)){if("error"in s){if(s.error instanceof De)throw s.error;if(!(s.error instanceof ne))return null;this.isAnswered=!1;continue}if(d1(
s.shown,s.before))return null;this.isAnswered=!0,this.owed??={shown:s.shown,graceMs:Eh}}if(this.owed&&this.isMet(this.owed.shown,e)&&(this.owed=null),this.owed&&this.owed.graceMs<=0)throw new js;let n=performance.
now();return this.isReceiptLate(e)&&!this.owed&&this.underWay.length===0&&(this.dueAt=n),n>=this.dueAt&&(n-(this.underWay[0]?.began??n)>Eh&&(this.isAnswered=!1),this.check(t)),Math.min(this.dueAt-performance.
now(),this.owed?.graceMs??1/0,this.receipt?.graceMs??1/0)}isReceiptLate(e){let t=i=>(e.get(i.stream)?.head??i).position<i.position,{receipt:n,newestReceipt:s}=this,o=n!==null&&t(n.head);return o&&n.graceMs>
0?!1:([this.receipt,this.newestReceipt]=[s&&t(s)?{head:s,graceMs:h1}:null,null],o)}isMet({heads:e,tenure:t},n){let s=({stream:o,position:i})=>{let a=n.get(o);return a?a.head.position>=i&&a.tip.tenure>=
t:i<(this.removals.get(o)??0n)};return e.every(s)&&e.filter(({stream:o})=>n.has(o)).length>=n.size}async check(e){let{reader:t,requester:n}=this.parts,s={began:performance.now(),own:new AbortController},
o=AbortSignal.any([e,s.own.signal]);this.underWay.splice(1,1,s)[0]?.own.abort();let i=this.nextDue();this.dueAt=Math.max(i,performance.now()+O.statusPeriodMs);let a=this.lapse?.isChecked?"Check":"Firs\
tCheck",c=[...t.heads.values(),...n.ledger.receipts.all()],f=await n.ask({kind:"Heads"},Vs,{signal:o,purpose:a}).then(({value:l,hangUp:u})=>{u(),this.lapse&&(this.lapse.isChecked||=this.lapse.at<=s.began);
let h=l.answer.statement.value,d=h.heads.filter(({stream:p})=>!n.ledger.disputed.has(p));return{shown:{...h,heads:d},before:c}},l=>({error:l}));(!o.aborted||"error"in f&&f.error instanceof De)&&this.outcomes.
push(f);for(let{own:l}of this.underWay.splice(0,this.underWay.indexOf(s)+1))l.abort();this.underWay.length===0&&(this.dueAt=Math.min(this.dueAt,i)),this.wake()}nextDue(){return performance.now()+this.
parts.user.spotCheckAfterMs*(1+Math.random())}};function d1({heads:r},e){let t=new Map(r.map(n=>[n.stream,n]));return e.some(n=>{let s=t.get(n.stream);return s!==void 0&&s.position<=n.position&&s.id!==
n.id})}function cw({floor:r,first:e,joined:t,end:n},s,o,i){return s&&!s.isLeft?{kind:fe(s.commits)>0n&&s.commits<r?"Returned":"Continued",cursor:Du(Fu(s,r),n)}:s?{kind:"Entered",cursor:s.messages>n?pr(t):Fu(
s,r)}:o?{kind:"Entered",cursor:pr(et(i,e))}:{kind:"First",cursor:pr(i)}}var p1=new TextDecoder("utf-8",{ignoreBOM:!0});function gf({header:r,stream:e,position:t,entry:n}){return n?.content.kind!=="Message"||n.content.content_type!=="text/plain"?null:{id:r.author,stream:e,
position:t,author:n.author,text:p1.decode(n.content.body)}}async function*fw(r,e,t){for await(let n of r){for(let s of n.kind==="Commits"?n.commits.flatMap(o=>gf(o)??[]):[])e.handling=s,e.confirm(),yield s;
e.handling=null,e.confirm(),await t.persist()}}var Ah={least:16,most:200,together:256},m1=4096,wf=class{parts;closed=new AbortController;round=new AbortController;spotChecks;wake=()=>{};isUpstreamDown=!1;isSilent=!1;isReachable=!0;cursors;mode;screen;isNewestFirst;followed=new Map;opened=null;screens=new Map;breaks=null;lost;announcedTenure=null;constructor(e,t){
this.parts=e;let{reader:n}=e;if(n.tailing)throw new Error("this group already has an open session");t.signal?.throwIfAborted(),this.cursors=e.cursors.openSession(),this.lost=new pf(this.cursors,e.cursors),
this.mode=t.mode??"Full",this.screen=(this.mode==="Full"?Bt:m0)(t.screen??50),this.isNewestFirst=(t.newestFirst??!1)&&this.mode!=="Heads",this.spotChecks=new mf(e,()=>this.wake()),e.spotChecks=this.spotChecks,
n.tailing=!0;let s=()=>this.close();t.signal?.addEventListener("abort",s),this.closed.signal.addEventListener("abort",()=>{this.round.abort(),t.signal?.removeEventListener("abort",s),n.tailing=!1,this.
opened?.hangUp()})}close(){this.closed.abort()}async open(e,t={}){let{reader:n,directory:s}=this.parts;this.opened?.hangUp();let o=[s.group,...e.map(({stream:u})=>u)],i=0,a=u=>{i+=u},c=u=>n.open({joins:e,
tail:this.mode,expected:o,windowOf:u},{...t,signal:this.round.signal,heard:a}),f=u=>is(u)&&i>m1?{...u,count:0}:u,l=await c(u=>f(this.windowOf(u))).catch(u=>{if(!(u instanceof ne)||i<O.bodyBytes)throw u;
return c(h=>({...this.windowOf(h),count:0}))});this.opened=l,this.parts.reached(),this.announcedTenure??=l.value.chain.current.number,this.round.signal.aborted&&l.hangUp(),this.screens.clear();for(let u of ti(
this.screen)?l.value.answer.streams:[]){let{stream:h}=u.state.head;this.cursors.get(h)||this.screens.set(h,await this.wholeScreen(u))}return l}async wholeScreen(e){let[{stream:t},n]=[e.state.head,e.member.
floor];for(let{page:s}=e;;){let o=iw(this.screen,s),i=s[0]?.position??ro(e);if(o===0||i<=n)return s;let a={kind:"MessagesBefore",start:n,end:i,count:o},c=await this.parts.reader.read(t,a,this.round.signal,
!0).catch(f=>{if(!(f instanceof Y)||lw(f))throw f});if(c?.page.at(-1)?.index!==fe(i)-1n)return s;s=aw(this.screen,[...c.page,...s])}}session(e){let{streams:t}=e.value.answer,{isResumed:n}=this.cursors;
if(!n){let o=t.map(i=>[i.state.head.stream,this.start(i).cursor]);for(let[i,a]of o)this.cursors.move(i,a);this.cursors.confirm()}let s=this.handOver(this.events(e,n));return{snapshot:e.value.answer,texts:()=>fw(
s,this.cursors,this.parts.keeper),spotCheck:()=>this.spotChecks.hasten(),reconnect:()=>{this.parts.user.links.transport.forgetConnections?.(),this.round.abort()},close:()=>this.close(),[Symbol.asyncIterator]:()=>s}}windowOf(e){
let t=this.cursors.get(e);if(!t)return this.screen;let n=Math.floor(Ah.together/this.cursors.count),s=Math.min(Math.max(n,Ah.least),Ah.most),o={start:fe(this.nextOf(t)),count:this.mode==="Heads"?0:s};
return this.mode==="Messages"?{kind:"MessagesFrom",...o,end:Oc}:{kind:"From",...o}}nextOf({commits:e,messages:t}){return this.mode==="Full"?e:t}wouldSkip(e,t){let n=this.cursors.get(e);return this.breaks!==
this.parts.directory.breaks?!0:this.mode==="Heads"||n===void 0?!1:this.parts.requester.losses.numbering(e).renumbered(this.nextOf(n))<t}async*tellLost(e,t,n){let s=n!==this.breaks,o=s?this.parts.requester.
fates.lost():[],i=new Set(o.map(({addressed:c})=>c.stream));s&&(this.announcedTenure=Math.min(this.announcedTenure??0,t.current.number));let a=n>0||t.current.loss>0||this.lost.hasMetLoss;a&&s&&await this.
parts.keeper.persist(),[this.breaks,this.cursors.loss]=[n,t.current.loss];for(let c of a?this.lost.settle(e,t,s):[])i.delete(c.stream),yield{kind:"Lost",...c};a&&this.cursors.confirmLosses();for(let c of i)
yield{kind:"Lost",stream:c,start:0n,end:0n}}async*handOver(e){for await(let t of e){if(this.closed.signal.aborted)return;let n=typeof t=="function"?t():t;"commits"in n&&this.cursors.noteDelivery(n.stream,
n.commits),"notices"in n&&this.cursors.noteDelivery(n.stream,n.notices),yield n,this.cursors.confirm()}}async*events(e,t){let n=e;try{for(let s=0,o=!1;!this.closed.signal.aborted;){try{n??=yield*this.
reopen(o?"Plain":"Reopen"),s=0;let i=yield*this.catchUp(n.value,Zm(this.mode,t||n!==e));if(this.followed.size===0)return;i&&(yield*this.tail(n)),n.end()}catch(i){if(!this.round.signal.aborted){if(lw(i))
throw i;n?.end(i),yield{kind:"Reconnecting",cause:i},n||await Dt(Gn(++s),this.round.signal).catch(()=>{})}}n?.hangUp(),[n,o]=[null,this.round.signal.aborted],this.round.abort(),this.round=new AbortController}}finally{
this.close()}}async*reopen(e){let t=()=>{},n=new Promise(o=>{t=o}),s=this.open([],{kind:e,troubled:t});return await Promise.race([s,n])||(yield*this.setUpstreamDown(!0)),s}*setUpstreamDown(e){this.isUpstreamDown&&
!e&&this.spotChecks.retry(),this.isUpstreamDown=e,yield*this.tellReachable()}*tellReachable(){let e=!this.isUpstreamDown&&!this.isSilent&&this.spotChecks.isAnswered;this.isReachable!==e&&(this.isReachable=
e,yield{kind:"Reachable",isReachable:e})}*announce(e=this.parts.directory.chain){!e||e.current.number<=(this.announcedTenure??-1)||(this.announcedTenure=e.current.number,yield{kind:"Handoff",chain:e})}async*catchUp({
answer:e,chain:t,breaks:n},s){let{cursors:o}=this;this.spotChecks.settle(),this.isSilent=!1,yield*this.setUpstreamDown(!1),yield*this.announce(t),yield*this.tellLost(e,t,n),this.followed.clear();for(let{
state:l}of e.streams)this.followed.set(l.head.stream,l);for(let[l]of o.saved().cursors)this.followed.has(l)||(yield()=>this.remove(l));let i=e.streams.map(l=>({view:l,...this.start(l)})),a=new Set([...this.
followed.keys()].filter(l=>o.progress(l)?.isLeft)),c=({view:l,cursor:u})=>{let[{stream:h},{floor:d}]=[l.state.head,l.member],p=o.progress(h)??pr(0n);if(p.commits<d)for(let g of o.trailsOf(h,u.commits))
g.noteRise(d,p);o.progress(h)===void 0?o.move(h,u):n===this.parts.directory.breaks&&o.move(h,this.start(l).cursor)};for(let l of i.filter(({kind:u})=>u==="Returned"))yield()=>(c(l),{kind:"StreamRemove\
d",stream:l.view.state.head.stream});yield()=>(i.forEach(c),{kind:"Snapshot",snapshot:e}),yield*this.announce();let f=i.filter(({kind:l})=>this.isNewestFirst&&l!=="First");yield*nw(f,this.screen.count,
this.parts.reader,this.round.signal);for(let{view:l,cursor:u}of i){let[{state:h,numbering:d},p]=[l,this.screens.get(l.state.head.stream)],g=this.nextOf(u);if(this.mode==="Heads"&&!(p?.[0]&&p[0].position<=
g))continue;let m=s==="Full"?void 0:Eg(p??[]),y=m&&(a.has(m.stream)||m.position>l.firstJoined);for await(let w of this.backlog(l,y?[]:p??l.page,g)){let[k,b]=[w.slice(0,m?w.indexOf(m)+1:0),g];if(m&&k.length>
0&&(yield()=>this.deliver("Full",k,h,b,m),[w,g]=[w.slice(k.length),d.renumbered(m.position+1n)],w.length===0))continue;let[E,M]=[g,w.at(-1)];if(!M||this.wouldSkip(M.stream,E))return!1;yield()=>this.deliver(
s,w,h,E,M),g=d.renumbered(M.position+1n)}if(g<ro(l))return!1}return i.some(({view:l})=>this.wouldSkip(l.state.head.stream,ro(l)))?!1:(yield{kind:"CaughtUp"},!0)}start(e){let[{cursors:t},{member:n,numbering:s},
{stream:o,position:i}]=[this,e,e.state.head],a=ti(this.screen)?this.screens.get(o)?.[0]?.position??ro(e):s.position(Ys(this.screen,e.storedMember.floor,i+1n).start),c={floor:n.floor,first:e.firstJoined,
joined:n.joined,end:ro(e)};return cw(c,Qm(t.progress(o),s),t.isResumed,a)}async*backlog(e,t,n){let[{head:s},{numbering:o}]=[e.state,e],i=(h,d)=>this.parts.reader.pages(s.stream,h,d,this.round.signal,{
isGap:!0,ofMessages:this.mode!=="Full"}),[a,c]=[t.filter(({position:h})=>h>=n),ro(e)],f=o.position((a.at(-1)?.index??s.position)+1n),l=[i(n,a[0]?.position??c),[a],i(f,c)],u=n;for(let h of l)for await(let d of h){
if(d[0]?.position!==u)return;u=o.position((d.at(-1)??d[0]).index+1n),yield d}}deliver(e,t,n,s,o){let[{stream:i,position:a},c]=[o,this.parts.user.key.public],f=b=>ds(b,c)||b.entry&&nc(b.entry)===c,l=t.
filter(b=>this.mode==="Full"||!b.isSkippable||f(b)),u=this.cursors.get(i)??pr(s),h=Ym(u,e,s,a+1n,l);this.cursors.move(i,h),this.lost.delivered.set(i,h.messages);let{record:d,chain:p,breaks:g}=this.parts.
requester;kc(d,c,this.breaks===g?p:null,l);let m=({header:b})=>b.class==="Message"||b.class==="Purge",y=new Set(l.filter(b=>Jm(u,h,b.position,m(b)))),w=({isSkippable:b,entry:E})=>!b||E&&nc(E),k=l.filter(
b=>!y.has(b)&&!m(b)&&w(b));return{kind:"Commits",stream:i,commits:[...y],notices:k,end:a+1n,state:n}}remove(e){this.followed.delete(e);let t=this.cursors.progress(e);return this.cursors.move(e,t&&Qo(t)),
{kind:"StreamRemoved",stream:e}}async*nextFrame(e,t){let{signal:n}=this.round,s;for(;;){let o=this.spotChecks.poll(this.followed,n);if(yield*this.tellReachable(),o===null)return{kind:"Renew"};let i=performance.
now();s??=e.next(t,()=>{this.isSilent=!0,this.wake()});let a=new Promise((f,l)=>{this.wake=()=>f(null),s?.then(u=>f({frame:u}),l)}),c=await bn(a,o,n);if(this.spotChecks.waited(performance.now()-i),!!c)
return this.isSilent=!1,c.frame}}async*tail(e){let{directory:t,requester:n,reader:s,user:o}=this.parts,i=e.value.chain,a=c=>c&&e.value.answer.disputed.includes(c.stream);for(let c=!1;this.followed.size>
0;){let f=yield*this.nextFrame(e,c?O.idleStatusPeriodMs:O.statusPeriodMs),l=t.chain??i;if(!f&&l.current.number>i.current.number)return;if(!f)throw new Error("the server ended the tail");if(c=f.kind===
"Status",f.kind==="Renew")return;if(f.kind==="Problem")throw new He(f.value);if(f.kind==="Chain"&&t.learn(f.value),this.breaks!==t.breaks)return;if(f.kind==="Status"&&(yield*this.setUpstreamDown(!["Wa\
iting","Idle"].includes(f.value.kind))),f.kind==="Offers"&&(yield{kind:"Offers"}),yield*this.announce(),f.kind==="Chain"||f.kind==="Status"||f.kind==="Offers")continue;if(!e.isViaHome&&f.kind==="Tail"&&
f.statement.value.tenure<l.current.number)return;if(f.kind==="Tail"&&a(f.statement.value.heads[0]))continue;let{statement:u,commits:h,state:d}=await rw(l,this.mode,this.followed,f);if(this.breaks!==t.
breaks)return;let{stream:p}=d.head;n.ledger.record(l,u,h),n.ledger.hindsight.check(l,h);let g=(this.followed.get(p)??d).head,[m,y]=[Le(l.current,g.position+1n),Le(l.current,d.head.position)];this.followed.
set(p,d),s.hold({...d.head,tenure:u.value.tenure,statement:u},g,h);let w=h.find(({entry:k})=>k&&nc(k)===o.key.public);if(this.wouldSkip(p,m))return;if(w){let k=h.slice(0,h.indexOf(w)+1);yield()=>this.
deliver(this.mode,k,d,m,w),this.spotChecks.noteRemoval(zc(w)),yield()=>this.remove(p)}else m<=y&&(yield()=>this.deliver(this.mode,h,d,m,{stream:p,position:y}))}}};function ro({state:r,numbering:e}){return e.
position(r.head.position+1n)}function lw(r){return r instanceof Y?r.refusal!=="NoAccess":[rr,nr,ur,De].some(e=>r instanceof e)}var yf=class{state;store=null;written=null;last=Promise.resolve();next=null;constructor(e){this.state=e}persist(){return this.next??=this.last.then(async()=>{this.next=null;let e=()=>{};await this.store?.
update(t=>(t!==null&&t!==this.written&&this.state.merge(t),{text:this.written,done:e}=this.state.write(),this.written)),e()}),this.last=this.next.catch(()=>{}),this.next}};var g1=16,yi={ms:1e3,leastBytes:65536,mostBytes:983040},xf=class{carrier;timeLimitMs;calls=[];unanswered=new Map;requests=new Set;windowBytes=yi.leastBytes;constructor(e,t){this.carrier=e,this.timeLimitMs=
t}hold(e){let t={enter:null};return this.calls.push(t),e(t).finally(()=>{t.enter=()=>{},this.flush()})}submit(e,t,n){let s={enter:null};return this.calls.splice(n?this.calls.indexOf(n):this.calls.length,
0,s),new Promise((o,i)=>{let a=c=>{s.enter=c,queueMicrotask(()=>this.calls[0]?.enter&&this.flush())};e.then(c=>a(f=>o(Promise.all(c.map(l=>this.add(l,s,t,f))))),c=>a(()=>i(c)))})}add(e,t,n,s){return new Promise(
(o,i)=>{let a=se(xt,e),c=Xe(Ni(a)),f=this.unanswered.get(c)??{name:c,entry:e,signing:n,hasLeft:!1,bytes:a.length,callers:[],since:s,metFull:!1};this.unanswered.set(c,f),f.callers.push({call:t,resolve:o,
reject:i}),f.since=s})}flush(){let e=performance.now(),t=this.calls.findIndex(({enter:f})=>!f);for(let{enter:f}of this.calls.splice(0,t<0?1/0:t))f?.(e);if(this.requests.size>=g1)return;let n=[...this.
requests].reduce((f,{bytes:l})=>f-l,this.windowBytes),s=[],o=0,i=null;for(let f of this.unanswered.values()){let l=s.length===0&&this.requests.size===0;if(s[0]?.metFull||i!==null&&i!==Ir(f.entry.entry)||
(i=Ir(f.entry.entry),s.length===O.entries||o+f.bytes>n&&!l))break;s.push(f),o+=f.bytes}let a=new Set([...this.requests].flatMap(f=>f.writes)),c=Math.min(...s.filter(f=>!a.has(f)).map(f=>f.since));c<1/0&&
this.run({writes:s,bytes:o,cancel:new AbortController},c)}async run(e,t){let{signal:n}=e.cancel;this.requests.add(e);let s=t;for(let o of new Set(e.writes.flatMap(({entry:i,hasLeft:a})=>a?[]:[i.stream])))
try{await this.carrier.makeRoom(o,n,s)&&(s=this.restartLimits())}catch(i){if(n.aborted)return;let a=e.writes.filter(({entry:c,hasLeft:f})=>!f&&c.stream===o);return this.fail(i instanceof ne&&this.overdue(
s)||a,i),this.end(e)}await this.send(e,s),n.aborted||this.end(e)}async send({writes:e,bytes:t,cancel:n},s){let[o,i]=[e.filter(({callers:c})=>c.length>0),performance.now()];if(o.length===0)return;for(let c of o)
c.hasLeft||([c.entry,c.hasLeft]=[c.signing.leaving(c.entry),!0]);let a=o.map(({entry:c})=>c);try{let c=await this.carrier.send(a,n.signal,s+this.timeLimitMs-i+1);for(let[l,u]of o.slice(0,c.length).entries())
u.entry===a[l]&&this.answer(u,c[l]);let f=t*yi.ms/Math.max(this.restartLimits()-i,1);this.windowBytes=Math.min(Math.max(f,yi.leastBytes),yi.mostBytes)}catch(c){if(n.signal.aborted)return;if(!(c instanceof
nr||c instanceof At))this.fail(this.overdue(s)??o,c);else if(o.length===1)this.fail(o,c);else for(let f of o)f.metFull=!0}}answer(e,t){let n=t==="StaleChain"&&e.signing.renewed(e.entry);if(n)[e.entry,
e.hasLeft]=[n,!1];else for(let{resolve:s}of this.take(e))s(t)}restartLimits(){let e=performance.now();for(let t of this.unanswered.values())t.since=e;return e}end(e){this.requests.delete(e);for(let t of this.
requests)t.writes.some(({callers:n})=>n.length>0)||(t.cancel.abort(),this.requests.delete(t));this.flush()}overdue(e){let t=performance.now()-this.timeLimitMs;return e>t?null:[...this.unanswered.values()].
filter(n=>n.since<=t)}fail(e,t){let n=new Set(e.flatMap(({callers:o})=>o.map(({call:i})=>i))),s=[...this.unanswered.values()].filter(({callers:o})=>o.every(({call:i})=>n.has(i)));for(let o of[...e,...s])
for(let{reject:i}of this.take(o))i(t);this.windowBytes=yi.leastBytes}take(e){return e.callers.length>0&&this.unanswered.delete(e.name),e.callers.splice(0)}};var Mh=5,bf=class{parts;repeats;writes;timing;lastTurn=Promise.resolve();constructor(e,t){this.parts=e,this.repeats=t;let{timeLimitMs:n}=e.user;this.timing=new to(n),this.writes=new xf({makeRoom:(s,o,i)=>e.
reader.makeRoomForReceipt(s,o,i),send:(s,o,i)=>this.send(s,o,i)},n)}write(e,t){Oh(t);let n=Ne(Hr,se(Hr,t));if(n.kind==="Purge")return this.writes.hold(o=>this.writePurge(e,n,o));if(!qt(n))return this.
writeSigned(this.signOwn(e,n));let s=this.writes.hold(o=>this.lastTurn.then(()=>this.writeInTurn(e,n,o)));return this.lastTurn=s.catch(()=>{}),s}writeOnceKnown(e,t){return this.writeSigned(t.then(n=>this.
signOwn(e,n)))}writeTied(e,t,n){let s=async o=>{let{annex:i,salt:a}=(await this.signOwn(e,o)).entry;return this.parts.requester.signEntry(e,o,i.turn,Om(a,t))};return this.writeSigned(n.then(s))}async writeInTurn(e,t,n){
for(let s=0;;s++)try{return await this.writeSigned(this.sign(e,t),n)}catch(o){if(!(o instanceof Y&&o.refusal==="WrongTurn"&&s<Mh))throw o}}async writePurge(e,t,n){let{requester:s,reader:o}=this.parts;
try{return await this.writeSigned(this.signOwn(e,t),n)}catch(i){if(!(i instanceof Y&&i.refusal==="NoSuchTarget"&&s.chain?.current.loss))throw i;await o.read(e,Bt(0),Z());let a={...t,ranges:await Mc(this.
parts,e,t.ranges)};if(rs(a,t)||(Sc(s.record,e,t),a.ranges.length===0))throw i;return this.writeSigned(this.signOwn(e,a),n)}}async writeSigned(e,t){let{requester:n}=this.parts,s=[],o=({stream:c,entry:f},l)=>n.
signEntry(c,f.content,l,f.salt),i={leaving(c){return s[0]=n.isStale(c)?o(c,c.entry.annex.turn):c,s[0]},renewed(c){let[f,l]=[Ir(c.entry),n.chain?.epoch??null];return f===null||f===l?null:o(c,l)}},[a="M\
isplaced"]=await this.verdicts(this.writes.submit(e.then(c=>[c]),i,t),s);if(typeof a=="string")throw Mr(s[0],a);return a}signOwn(e,t){let n=this.parts.requester.record.all().some(s=>s.kind==="Removal"&&
s.addressed&&!s.isMoot);return this.sign(e,t,n&&hc(t))}async sign(e,t,n=!1){Oh(t),se(S,e);let{requester:s,reader:o}=this.parts;if(Kt(t)){let{state:c}=await o.read(e,Bt(0),Z());return s.signEntry(e,t,null,
Gs(tc(c.tip.tree.size),t,s.deadline()))}let i=c=>qt(t)?s.learnTime(c):o.probe(c);if(s.time.isKnown||await this.timing.untilDone(()=>s.time.isKnown?null:i,Z()),!qt(t))return s.signEntry(e,t,n?s.chain?.
epoch??null:null);let a=await s.turnFor(e,t);return s.signEntry(e,t,typeof a=="number"?a:zo)}async submit(e){if(e.length<1||e.length>O.entries)throw new RangeError(`submit 1 to ${O.entries} entries`);
for(let t of e)Oh(t.entry.content),se(xt,t);return this.verdicts(this.writes.submit(Promise.resolve(e),{leaving:t=>t,renewed:()=>null}),e)}async verdicts(e,t){let n=await e.catch(s=>{let o=[ne,_t,rr,nr,
ur,At].some(i=>s instanceof i);throw t.length>0&&o&&s instanceof Error?new Ot(t,s):s});for(let s of n)typeof s!="string"&&this.parts.spotChecks?.noteReceipt({...s,position:fe(s.position)});return n}async send(e,t,n){
let{requester:s,keeper:o}=this.parts,i=e.filter(({entry:f})=>f.author===s.userKey),a=i.some(({entry:f})=>uc(f.content))&&this.repeats.restoreRemovals();a&&await a;let c=i.filter(f=>s0(s.record,f,ri(this.
parts,f.stream)));return s.record.trim(),c.length>0&&o.store&&await o.persist().catch(()=>{}),s.submit(e,{signal:t,limitMs:n},!0)}async endLateLeaves({group:e,invites:t}){let{requester:n,reader:s}=this.
parts;for(let o of n.record.all()){let{stream:i,addressed:a,unanswered:c}=o;if(!(i===e||t.some(([d])=>d===i))||c===null||a?.entry.content.kind!=="Leave")continue;let{streams:l,statement:u}=await s.probe(
Z()),h=u.value.time<=a.entry.deadline&&l.find(({state:d})=>d.head.stream===i);if(h&&i===e)await this.write(e,{kind:"SetHome",value:h.member.profile.home}).catch(d=>{if(!(d instanceof Or))throw d});else if(h){
let[d]=await this.submit([a]);if(typeof d=="string"&&!dc(d))throw Mr(a,d)}n.record.change(o,dr(o))}}};function Oh(r){if(!Us(r))throw new RangeError("the content is beyond the protocol's limits")}var gr=class r extends sf{id;parts;outbox;writer;repeats;markers=[];onActed=new Set;constructor(e,t,n,s={tenure:0}){super(),this.id=t,se(S,t);for(let p of n)se(Ye,p);let o=new $s(e,t,p=>Nu(this.parts,
p).length>0);o.expect(0,n),o.want(s);let i=new df(e,o,(p,g)=>a.askTime(p,g)),a=new Qc(e,o,i),c=new Zs,f=()=>{let p=a.record.all();return{text:this.saveHandled(),done:()=>a.record.noteStored(p)}},l=new yf(
{merge:p=>this.merge(p),write:f}),u=p=>{for(let g of this.onActed)g(p)};a.receipted=u;let h=()=>{this.outbox.hasten(),u()};this.parts={user:e,directory:o,requester:a,reader:new ff(a,c),cursors:c,keeper:l,
reached:h,hastenOutbox:()=>this.outbox.hasten()};let d=new Tc(this.parts);this.repeats=new lf(this.parts,d),this.writer=new bf(this.parts,this.repeats),this.outbox=new Cc(this.parts,d,this.repeats),o.
crossed=(p,g)=>{this.parts.reader.crossLoss(p,g),this.outbox.hasten()}}static restore(e,t){let n=rh(t),s=new r(e,n.group,n.hints),{directory:o,reader:i,cursors:a}=s.parts;n.chain.records.length>0&&o.learn(
n.chain);for(let[c,f]of n.silences)o.silences.set(c,f);return i.restore(n),s.parts.requester.losses.merge(n.losses),a.merge(n),s.parts.requester.record.merge(n.record),s.markers=n.markers,s}save(){return this.
parts.cursors.confirm(),this.saveHandled()}keepIn(e){this.parts.keeper.store=e,this.outbox.wake()}handOn(e){this.outbox.handOn(e.outbox),e.parts.requester.record.merge(this.parts.requester.record.saved()),
e.parts.keeper.store=this.parts.keeper.store}withdrawTexts(e){u0(this.parts.requester.record,e)}persist(){return this.parts.cursors.confirm(),this.parts.keeper.persist()}aside(){let{user:e,keeper:t,requester:n}=this.
parts;return{copy:()=>r.restore(e,this.saveHandled()),persist:()=>t.persist(),fates:n.fates}}saveHandled(){let{directory:e,reader:t,cursors:n}=this.parts;return Z0({group:this.id,chain:e.known,hints:e.
savedHints,silences:[...e.silences],...t.saved(),...n.saved(),losses:this.parts.requester.losses.saved(),record:this.parts.requester.record.saved(),markers:this.markers})}merge(e){let t=rh(e);if(t.group!==
this.id)throw new RangeError("that is another group's saved state");this.parts.requester.record.merge(t.record),this.outbox.start(),this.markers=jr(this.markers,t.markers);try{t.chain.records.length>0&&
this.parts.directory.learn(t.chain)}catch(i){if(i instanceof yn||i instanceof Ar)return;throw i}let[{chain:n},{losses:s}]=[this,this.parts.requester],o=n?.tenures.findLast(({record:i})=>n.hashes.indexOf(
i)<t.chain.records.length);s.merge(t.losses),n&&o&&!n.continues(o.record)?s.setAside(n,[...t.heads,...t.receipts]):this.parts.reader.merge(t),this.parts.cursors.merge(t)}get chain(){return this.parts.
directory.chain}get card(){return this.parts.directory.card}get evidence(){return this.parts.directory.evidence??this.parts.requester.ledger.proof?.evidence??null}async locate(e){return(e&&await this.
reachTenureOf(e,n=>n.locate()))??this.parts.directory.locate()}async join(e,t={}){await this.reachTenureOf(e,o=>o.parts.reader.probe(t.signal??Z()),!0),await this.writer.endLateLeaves(e);let{user:n}=this.
parts,s=e.invites.map(([o,i])=>{let a=new St(i),c=a.sign(v.admission({group:this.id,stream:o,user:n.key.public})),f=o===this.id?{name:n.name,home:n.home?.server??null}:{name:"",home:null};return this.
parts.requester.signEntry(o,{kind:"Join",invite:a.public,proof:c,profile:f},0)});return this.follow(t,s)}resume(e={}){return this.follow(e,[])}markDeliveredRead(){let{cursors:e}=this.parts.cursors.saved(),
t=e.map(([n,{messages:s}])=>({stream:Kn(n),next:s,time:0}));this.markers=jr(this.markers,t)}clearCursors(){this.parts.cursors.clear()}snapshot(){return this.parts.reader.probe(Z())}read(e,t){return this.
parts.reader.read(e,t,Z())}pages(e,t=0n,n=2n**53n){return this.parts.reader.pages(e,t,n,Z())}async*messages(e,t=0n,n=2n**53n){for await(let s of this.parts.reader.pages(e,t,n,Z(),{ofMessages:!0})){let o=s.
filter(({isSkippable:i})=>!i);o.length>0&&(yield o)}}async members(e,t){for(let n of t)se(C,n);return this.parts.reader.members(e,t,Z())}async*list(e,t){for await(let{rows:n,numbering:s}of this.parts.
reader.list(e,t,Z()))for(let[o,i]of n)yield[o,gm[t](i,s)]}async own(e,t){let{value:n,hangUp:s}=await this.parts.requester.ask({kind:"Own",stream:e,from:t},Bm,{signal:Z()});return s(),n.answer.own}offers(){
return this.parts.reader.offers(Z())}lost(){return this.parts.requester.fates.lost()}repeat(e){return this.repeats.repeat(e)}dismiss(e){this.repeats.dismiss(e)}async announceKeys(){let{key:e,home:t,timeLimitMs:n}=this.
parts.user,{later:s,mayRead:o}=await this.parts.requester.presentKey({signal:Z(),limitMs:n});if(s!==null)throw new Y("WrongKey");let i=()=>e.credential&&t&&this.write(this.id,{kind:"SetHome",value:t.server});
o||await i();let a=await this.snapshot(),[c]=a.streams;c&&c.member.profile.home!==t?.server&&await i(),this.outbox.hasten(),await Zu(this.parts,a)}async laterKey(e){return(await this.parts.requester.presentKey(
{signal:Z(),limitMs:e})).later}sendText(e,t){return this.write(e,{kind:"Message",content_type:"text/plain",body:wr(t)})}async write(e,t){return this.writer.write(e,t)}sign(e,t){return this.writer.sign(
e,t)}submit(e){return this.writer.submit(e)}async reachTenureOf(e,t,n=!1){if(e.group!==this.id)throw new RangeError("the invite is for another group");let{user:s,directory:o}=this.parts,i;if(!o.follows(
e)){let a=new r(s,this.id,[...e.hints,...o.hints]);o.chain&&a.parts.directory.take(o.chain,o.card),a.parts.directory.want(e),i=await t(a),Xo(this.parts,a.parts.directory.known,n)}return o.expect(0,e.hints),
i}async follow(e,t){let n=new wf(this.parts,e),s=async o=>{let i=await n.open(o);return a0(this.parts.requester.record,i.value.chain,o,i.value.answer),i};try{let o=t,i=await s(o);for(let f=0;f<Mh;f++){
let{refusals:l,statement:u}=i.value.answer,h=o.map((d,p)=>{let g=eo(l[p]??null)?d.entry.annex.turn:Gi(u.value.verdicts[p]);return g===null?d:this.parts.requester.signEntry(d.stream,d.entry.content,g)});
if(h.every((d,p)=>d===o[p]))break;o=h,i=await s(o)}let{streams:a,refusals:c}=i.value.answer;if(a.length===0&&(o[0]||!n.lost.hasUntold(i.value.chain)))throw o[0]&&c[0]?Mr(o[0],c[0]):new Y("NoAccess");return await A0(
this.parts,i.value.answer),n.session(i)}catch(o){throw n.close(),o}}};async function uw(r,e){let t=new gr(r,e.group,e.hints,e),n=()=>{let f=new $s(r,e.group);return f.expect(0,e.hints),f.want(e),f},s=async f=>{let[l,u,{server:h,addresses:d}]=[n(),performance.now(),f],p=await l.
askOnce(f);l.chain&&!t.chain?.rival(l.known)&&t.learn(l.known);let g=l.usable?.current??zn(p);return{server:h,addresses:d,isHome:f===r.home,elapsedMs:performance.now()-u,tenure:g}},o=n().searchLinks().
filter(({addresses:f})=>`${f}`!=`${r.home?.addresses}`),i=await Promise.all([...r.home?[r.home]:[],...o].map(s)),a=i.map(({tenure:f})=>f).filter(f=>f instanceof Error),c=a.length<i.length?await t.time().
catch(f=>f):zn(a);return{sources:i,chain:t.chain,authority:c}}var w1=6e4,y1=4,x1=500,vf=class{kind;limit;way;state="Due";at=0;heldAt=1/0;leaveAt=1/0;isHomeUnwell=!1;silentAt=1/0;isLost=!1;barred=new Set;hope=0;refusals=0;began;earned=0;grace=0;constructor(e,t,n,s,o){
this.kind=t,this.limit=n,this.way=s,this.began=e.now,this.turn(e,s,o)}get deadline(){return this.state==="Open"?1/0:this.began+this.limit+this.earned}get pauseMax(){return Math.min(xn,Math.floor(this.
limit/2))}turn(e,t,n=e.now){[this.way,this.state,this.at,this.hope,this.silentAt,this.isLost]=[t,"Due",n,n,1/0,!1];let s=i=>Math.floor(Math.min(Math.max(this.deadline-e.now,0),w1)*i/100);this.grace=t===
"Home"?Math.min(s(20),Ka):0;let o=this.kind==="Gap"?0:this.grace;this.limit<1/0?this.heldAt=e.after([s(60),s(70)])-o:this.heldAt=t==="Home"?e.after(qa):1/0,[this.leaveAt,this.isHomeUnwell]=[1/0,!1]}giveGrace(e){
let t=Math.max(this.deadline-e.now-Rr(0),0);this.heldAt=1/0,this.leaveAt===1/0&&(this.leaveAt=e.now+(this.isHomeUnwell?0:Math.min(t,this.grace)))}hear(e,t){let n=this.limit<1/0?Math.min(Math.floor(t/y1),
this.limit-this.earned):0;this.leaveAt+=n,this.earned+n>=x1&&this.kind!=="Gap"&&this.heldAt>e&&this.heldAt<1/0&&([this.heldAt,this.grace]=[this.heldAt+this.grace,0]),(this.way==="Direct"||this.heldAt>
e)&&(this.heldAt+=n),[this.earned,this.silentAt]=[this.earned+n,1/0],this.isLost&&=this.way==="Home"}fallSilent(e){this.silentAt===1/0&&(this.silentAt=e.after([0,this.way==="Home"?qo.request:0]))}isDoubted(e){
return e.hasCome(this.silentAt)||e.hasCome(this.heldAt)}isStuck(e){return this.way==="Direct"&&(this.isLost||this.isDoubted(e))}};var b1=[6e5,66e4],xi={brief:1e3,free:3,most:1e4};function kf(r,e,t){return{until:r.after(e),cause:t}}function Rh(r,e){return e==="Home"?r?.cause==="Delay"?null:r:typeof r?.cause=="object"?{...r,cause:"\
Fault"}:r}var Sf=class{requests=new Map;isLocated=!1;detour=null;failures=0;streak={count:0,began:0};errand=null;search={source:0,rounds:0,due:0,hasHope:!1};probes={failed:0,silentDue:0,heldDue:0};vouched={
count:0,due:0};wantsCheck=!1;checkedAt=0;homeMayHelp=!1;isStuck=!1;isConnected=!1;get all(){return[...this.requests.values()]}answered(e,t,n){[t.way,t.state,t.at,t.isLost]=[n,"Open",e.now,!1],[t.heldAt,
t.silentAt,t.leaveAt,this.failures]=[1/0,1/0,1/0,0],n==="Home"&&([this.probes,this.vouched.count]=[{failed:0,silentDue:0,heldDue:0},0]),this.all.some(({isLost:s})=>s)||this.restartSearch(e)}fail(e,t,n,s){
let{way:o,state:i,at:a,pauseMax:c}=n,f=e.now;typeof s=="object"?f=e.afterBackoff(++n.refusals,c)+Math.min(s.Busy,xn):s==="Declined"||s==="Lied"?n.barred.add(o):s==="Disowned"?n.barred.add("Home").add(
"Direct"):f=e.afterBackoff(++this.failures,c),[n.state,n.at,n.silentAt]=["Due",f,1/0],typeof s=="object"||s==="Unavailable"?n.hope=f:o==="Direct"&&(n.isLost=!0),o==="Home"&&s==="Unavailable"&&(n.heldAt<
1/0&&(n.heldAt=Math.min(n.heldAt,e.after(qa))),n.isHomeUnwell=!0);let l=s==="Behind"||s==="CutOff"||s==="Declined"?Vn:null;if(s==="Lied"&&(l=b1),i==="Open"){this.requests.delete(t);let{count:u,began:h}=this.
streak,d=u>0&&e.now<a+xi.brief;this.streak=d?{count:u+1,began:h}:{count:1,began:e.now},d&&u>=xi.free&&e.now>h+xi.most&&(l??=Vn)}o==="Home"&&l&&(this.detour=kf(e,l,s==="CutOff"?e:"Fault"))}relocate(e,t){
for(let n of this.all)n.state!=="Open"&&(n.barred.delete("Direct"),n.way==="Direct"?n.turn(e,"Direct"):n.isLost&&n.silentAt===1/0&&([n.state,n.at]=["Due",e.now]),n.isLost=!1);this.errand==="Search"&&(this.
probes={failed:0,silentDue:0,heldDue:0}),[this.isLocated,this.failures]=[t,0],this.restartSearch(e)}restartSearch(e){this.errand==="Search"&&this.cancel(e),this.search={source:0,rounds:0,due:0,hasHope:!1}}probeAnswered(e){
[this.probes.failed,this.probes.heldDue]=[0,e.now+Ka];for(let t of this.all)t.way==="Home"&&e.hasCome(t.heldAt)&&t.giveGrace(e)}probeFailed(e){let t=this.probes.failed+1;this.probes={failed:t,silentDue:e.
afterBackoff(t),heldDue:e.after(vu)};for(let n of this.all)n.isDoubted(e)&&(n.isLost=!0)}searched(e,t,n){let{search:s}=this;if(s.hasHope||=t==="Waiting"||t==="Silent",s.source=n?0:s.source+1,!n)return;
let o=500<<Math.min(s.rounds++,5);s.due=this.isLocated?e.after([o,2*o]):e.afterBackoff(s.rounds);for(let i of this.all)i.isLost&&=i.way==="Direct",i.kind==="Direct"&&!this.isLocated&&(i.kind="Plain")}doubts(e){
let t=this.all.filter(({way:s})=>s==="Home"),n=s=>t.filter(o=>e.hasCome(o[s])).length>0;return{isSilent:n("silentAt"),isHeld:n("heldAt")}}send(e,t,n){let s=this.all.reduce((a,{leaveAt:c})=>Math.min(a,
c),1/0);e.hasCome(s)&&(this.detour??=kf(e,Vn,"Delay"));let o=this.detour??n,i=t&&!o?"Home":"Direct";this.isStuck=!1;for(let[a,c]of this.requests){if(e.hasCome(c.deadline)?this.end(e,a,"Fail"):c.state===
"Open"&&c.way!==i&&this.end(e,a,"Reopen"),c.state==="Open"||!this.requests.has(a))continue;c.kind==="Direct"&&this.isLocated&&c.isStuck(e)&&(c.kind="Plain");let f=c.kind==="Direct"||c.barred.has("Home")?
"Direct":i;if(f!==c.way&&c.turn(e,f),c.state==="Due"){let l=c.kind==="Reopen"?qo.tail:qo.request,u=typeof o?.cause=="object"?o.cause.now+Su(l,o.cause.random):0,h=f==="Direct"&&(!this.isLocated||c.barred.
has(f)),d=e.hasCome(u);c.hope=Math.max(c.hope,u),c.isLost||=h&&d,!h&&d&&e.hasCome(c.at)&&(c.state="Sent",this.isConnected||=f==="Direct",e.decide({type:"Send",request:a,way:f}))}c.isStuck(e)&&(this.isStuck=
!0)}}runErrands(e){let{isSilent:t,isHeld:n}=this.doubts(e),{probes:s,search:o}=this,i=!this.errand&&(t&&e.hasCome(s.silentDue)||n&&e.hasCome(s.heldDue));i&&!this.isLocated&&this.probeFailed(e);let a=this.
isStuck||this.all.some(({isLost:c})=>c);this.errand&&!(this.errand==="Search"?a:t||n)&&this.cancel(e),a||(o.source=0),!this.errand&&a&&e.hasCome(o.due)?(o.source===0&&([o.hasHope,this.wantsCheck]=[!1,
!0]),this.errand="Search",e.decide({type:"Search",source:o.source,limit:Rr(o.rounds)})):i&&this.isLocated&&(n&&(s.heldDue=e.after(vu)),[this.errand,this.isConnected]=["Probe",!0],e.decide({type:"Probe",
limit:Rr(s.failed)}))}giveUp(e,t,n){if(!(this.errand||this.search.hasHope))for(let[s,{way:o,isLost:i,state:a,barred:c,hope:f}]of this.requests)o!=="Direct"||!i||a==="Sent"||n&&!c.has("Home")||(c.has("\
Direct")||e.hasCome(f+t))&&this.end(e,s,"Fail")}hangUp(e){!this.isConnected||this.errand==="Probe"||this.all.some(({way:t})=>t==="Direct")||(this.isConnected=!1,e.decide({type:"Close",way:"Direct"}))}end(e,t,n){
this.requests.delete(t),e.decide({type:n,request:t})}cancel(e){this.errand=null,e.decide({type:"Cancel"})}};var v1=1e3,Ef=class{hasHome;outageLimit;routes=new Map;away=null;checking=null;checkDue={wanted:0,regular:0};constructor(e,t){this.hasHome=e,this.outageLimit=t}handle(e,t,n,s){let o=new ja(e,t,n),i=![
...this.routes.values()].some(c=>this.isAway(c));(s.type==="Begin"||s.type==="Moved")&&!this.routes.has(n)&&(this.routes=new Map([...this.routes.set(n,new Sf)].sort(([c],[f])=>c-f)));let a=this.routes.
get(n);return a&&this.take(o,a,s),i&&this.putOffCheck(o),o.wake=1/0,this.settle(o),o}deadlineOf(e,t){return this.routes.get(e)?.requests.get(t)?.deadline??0}isAtHome(e){return this.hasHome&&!this.away&&
!this.routes.get(e)?.detour}isAway(e){return(this.away??e.detour)!==null}begin(e,t,{request:n,kind:s,limit:o}){let i=l=>l&&s!=="Reopen"&&e.now>=l.until;i(this.away)&&[...this.routes.values()].every(l=>l.
requests.size===0)&&(this.away=null),i(t.detour)&&t.requests.size===0&&(t.detour=null);let a=t.streak.count-xi.free,c=s==="Reopen"&&a>0?e.afterBackoff(a):e.now,f=this.hasHome&&!this.isAway(t)&&s!=="Di\
rect"?"Home":"Direct";t.requests.set(n,new vf(e,s,o??1/0,f,c)),t.wantsCheck||=s!=="Reopen"}called(e,t,{request:n,way:s,news:o}){let i=t.requests.get(n);if(o==="Answered")i&&t.answered(e,i,s),[t.detour,
this.away]=[Rh(t.detour,s),Rh(this.away,s)];else{if(i?.way!==s||i.state==="Due")return;o==="Silent"?i.fallSilent(e):"Heard"in o?i.hear(e.now,o.Heard):(t.fail(e,n,i,o.Failed),s==="Home"&&o.Failed==="Un\
reachable"&&this.leave(e,e))}}take(e,t,n){n.type==="Begin"?this.begin(e,t,n):n.type==="Call"?this.called(e,t,n):n.type==="End"?t.requests.delete(n.request):n.type==="Moved"?t.relocate(e,n.is_located):
n.type==="Hinted"?t.restartSearch(e):n.type==="Mended"?t.detour=null:n.type==="Checked"&&this.checking===e.group?this.checked(e,t,n.outcome):n.type==="Challenged"&&t.isLocated&&e.now>=t.vouched.due?(t.
vouched.due=e.now+(1e3<<Math.min(t.vouched.count++,6)),e.decide({type:"Vouch"})):n.type==="Probed"&&t.errand==="Probe"?(t.errand=null,n.outcome!=="Answered"?t.probeFailed(e):t.doubts(e).isSilent?this.
leave(e,"Delay"):t.probeAnswered(e)):n.type==="Searched"&&t.errand==="Search"?(t.errand=null,t.searched(e,n.outcome,n.is_last)):n.type==="Forget"&&(t.requests.clear(),t.runErrands(e),this.hasHome&&t.hangUp(
e),this.routes.delete(e.group),this.checking===e.group&&(this.checking=null))}checked(e,t,n){this.checking=null,this.putOffCheck(e),t.homeMayHelp=n==="Waiting"||n==="Silent";let s=o=>o&&!t.isStuck&&e.
now<o.until?o:null;n==="Answered"?([this.away,t.detour]=[s(this.away),s(t.detour)],this.checkDue.regular=Math.min(this.checkDue.regular,(this.away??t.detour)?.until??1/0)):n==="Waiting"?this.away=t.isStuck?
null:this.away:this.away&&e.decide({type:"Close",way:"Home"})}putOffCheck(e){this.checkDue={wanted:e.now+v1,regular:e.after(Vn)}}leave(e,t){this.away=kf(e,Vn,t),e.decide({type:"Close",way:"Home"})}settle(e){
for(let[t,n]of this.routes){e.group=t,n.send(e,this.hasHome,this.away),n.runErrands(e);let s=this.isAway(n);n.wantsCheck&&=s,n.giveUp(e,this.outageLimit,n.wantsCheck||this.checking===t||s&&n.homeMayHelp),
this.hasHome&&!s&&n.hangUp(e)}this.checking===null&&this.check(e)}check(e){let[t]=[...this.routes].filter(([,o])=>this.isAway(o)&&(o.wantsCheck||o.requests.size>0)).sort(([,o],[,i])=>Number(i.wantsCheck)-
Number(o.wantsCheck)||o.checkedAt-i.checkedAt);if(!t)return;let[n,s]=t;e.hasCome(s.wantsCheck?this.checkDue.wanted:this.checkDue.regular)&&([s.wantsCheck,s.checkedAt,this.checking,e.group]=[!1,e.now,n,
n],e.decide({type:"Check",limit:Rr(s.search.rounds)}))}};var Af=class{home;router;groups=new Map;held=new Map;dropped=new FinalizationRegistry(e=>{this.groups.delete(e),this.tell(e,{type:"Forget"})});lastId=0;events=[];timer;constructor(e,t){this.home=e,this.
router=new Ef(e!==null,t)}add(e){return this.groups.set(++this.lastId,new WeakRef(e)),this.dropped.register(e,this.lastId),this.lastId}hold(e){return this.held.set(++this.lastId,e),this.lastId}release(e){
this.held.delete(e)}timeLeftMs(e,t){return this.router.deadlineOf(e,t)-Math.floor(performance.now())}isAtHome(e){return this.router.isAtHome(e)}tellAll(e){for(let t of this.groups.keys())this.tell(t,e)}tell(e,t){
if(!(this.events.push([e,t])>1))for(let n=this.events[0];n;this.events.shift(),n=this.events[0]){let s=Math.floor(performance.now()),{decisions:o,wake:i}=this.router.handle(s,Math.floor(Math.random()*
65536),...n);clearTimeout(this.timer),i<1/0&&(this.timer=setTimeout(()=>this.tell(0,{type:"Tick"}),Math.min(i-s,Eu))),o.sort(([,a],[,c])=>+(a.type==="Close")-+(c.type==="Close"));for(let[a,c]of o)c.type===
"Close"&&c.way==="Home"?this.home?.disconnect():this.groups.get(a)?.deref()?.act(c)}}};function hw({key:r},e,t){se(go,t);let n=Cu(Lt(16),t);return r.first.signed(v.charter,{version:xu,owner:r.public,server:e,salt:n})}async function dw({links:r,timeLimitMs:e},t,n){let s=r.to(t.server,[t]),
{value:o}=await at(s,{kind:"Found",value:n},"Chain",e),[i]=o.records;return x(i?.kind==="Genesis","Shape"),x(v.charter(i.charter.value)===v.charter(n.value),"OtherRequest"),{id:v.record(i),part:o}}function pw(r,e,t,n){return{start:r.position(yt(r.index(e),t+1n)),end:r.position(n)}}function mw(r){return yt(es(r.messages)-BigInt(r.class==="Message"),0n)}function gw(r,e,{start:t,end:n},s){return Math.
max(Number(r)-e.filter(o=>t<=o&&o<n&&s.has(o)).length,0)}var k1=6e4,Of=class{group;board;problem=null;streams=new Map;copy;round=new AbortController;counting=Promise.resolve();wake=()=>{};acted=e=>{this.wake(),e&&this.recount([e])};constructor(e,t){this.group=
e,this.board=t,this.copy=e.aside().copy()}async run(){let{board:e,copy:t,group:n}=this;n.onActed.add(this.acted);for(let s=1;!e.signal.aborted;s++){this.round=new AbortController,t.clearCursors();let o=new Promise(
f=>{this.wake=f}),i=AbortSignal.any([e.signal,this.round.signal]),a=await this.follow(i).catch(f=>this.round.abort(f));this.problem=this.round.signal.reason??null,this.round.signal.aborted||this.drop(
[...this.streams.keys()]);let c=AbortSignal.any([e.signal]);await(a===!1?bn(o,k1,c).catch(()=>{}):$a(s,c))}n.onActed.delete(this.acted)}async follow(e){let t=await this.copy.resume({mode:"Heads",screen:0,
signal:e}).catch(n=>{if(!(n instanceof Y&&n.refusal==="NoAccess"))throw n});for await(let n of t??[]){if(n.kind==="Reconnecting"&&(this.problem=n.cause),n.kind==="StreamRemoved"&&this.drop([n.stream]),
n.kind==="Snapshot"){let o=new Map(n.snapshot.streams.map(i=>[i.state.head.stream,i]));this.drop([...this.streams.keys()].filter(i=>!o.has(i)));for(let[i,a]of o)this.streams.set(i,{view:a,state:a.state,
base:this.streams.get(i)?.base});this.problem=null,await this.recount()}let s=n.kind==="Commits"&&this.streams.get(n.stream);s&&(s.state=n.state,await this.recount([n.stream]))}return t!==void 0}recount(e=[
...this.streams.keys()]){let{round:t}=this,n=async()=>{for(let s of e)await this.count(s)};return this.counting=this.counting.then(n).catch(s=>t.abort(s)),this.counting}async count(e){let[{group:t,board:n},
s]=[this,this.streams.get(e)];if(!s||n.signal.aborted)return;let o=b=>b.stream===Kn(e),[i,a]=[t.markers.find(o)?.next??0n,n.held().find(o)];a&&a.next>i&&(t.markers=jr(t.markers,[a]));let[{numbering:c,
storedMember:f},{tip:l,settings:u}]=[s.view,s.state],{start:h,end:d}=pw(c,yt(i,a?.next??0n),f.joined,l.tree.size),p=es(l.messages),m=(h>=d?p:s.base?.[0]===h?s.base[1]:null)??await this.messagesBefore(
e,h)??p;s.base=h<=d?[h,m]:void 0;let y=t.aside().fates.messagesIn(e,h,d),w=y.filter(({position:b})=>c.has(b)),k=gw(p-m,y.map(b=>b.position),{start:h,end:d},c);if(k===0&&w.length>0){let b=w.map(({position:E,
time:M})=>({stream:Kn(e),next:E+1n,time:M}));t.markers=jr(t.markers,b),n.marked()}this.streams.has(e)&&n.tell({group:t.id,stream:e,name:u.name,count:k})}async messagesBefore(e,t){let n=(await this.copy.
read(e,{kind:"From",start:t,count:1})).page[0]?.header;return n&&mw(n)}drop(e){for(let t of e){let n=this.streams.get(t)?.state.settings.name;this.streams.delete(t),n!==void 0&&this.board.tell({group:this.
group.id,stream:t,name:n,count:null})}}};var S1=15e3,E1=4,Mf=class{user;groups;closed=new AbortController;counters;counts=new Map;untold=new Map;wake=()=>{};held={version:0n,tag:0n,markers:[]};marks={made:1,synced:0};syncing=Promise.resolve();constructor(e,t){
this.user=e,this.groups=t;let n=()=>this.marks.made++,s={signal:this.closed.signal,held:()=>this.held.markers,marked:n,tell:this.tell.bind(this)};this.counters=new Map(t.map(o=>[o.id,new Of(o,s)])),this.
keepInSync();for(let o of this.counters.values())o.run()}async*[Symbol.asyncIterator](){try{for(;!this.closed.signal.aborted;){let[e]=this.untold.values();e&&this.untold.delete(e.stream)?yield e:await new Promise(
t=>{this.wake=t})}}finally{this.close()}}markRead(e,t){let n=this.counters.get(e);if(!n)throw new RangeError("that group is not in this inbox");let s={stream:Kn(t.stream),next:t.position+1n,time:t.header.
time};n.group.markers=jr(n.group.markers,[s]),this.marks.made++,n.recount([t.stream])}sync(){let e=this.syncing.then(async()=>{let{made:t,synced:n}=this.marks;for(let s of t>n?this.groups:[])await s.aside().
persist();for(let s=1;!await this.exchange();s++)if(s===E1)return;this.marks.synced=t});return this.syncing=e.catch(()=>{}),e}problem(e){return this.counters.get(e)?.problem??null}close(){this.closed.
abort();for(let e of this.counters.values())e.wake();this.wake()}async keepInSync(){for(let{signal:e}=this.closed;!e.aborted;await Dt(S1,e).catch(()=>{}))(this.marks.made>this.marks.synced||[...this.counts.
values()].some(({count:n})=>n))&&await this.sync().catch(()=>{})}async exchange(){let{key:e,home:t,timeLimitMs:n}=this.user,[s,o]=[e.vault([]),this.groups.flatMap(({markers:h})=>h)];if(!t||!s)return!0;
let[{version:i,tag:a},c]=[this.held,iu(this.held.markers,o)],f=c?{version:i+1n,bytes:e.sealMarkers(c)}:{version:a,bytes:new Uint8Array},l=e.signed(v.deposit,{home:t.server,vault:{...s,notes:[],markers:f}}),
{value:u}=await at(t,{kind:"Deposit",value:l},"Markers",n);if(u.version===0n&&a!==0n||u.bytes.length>0){let h=u.bytes.length<8?0n:Ne(_,u.bytes.slice(-8));this.held={version:u.version,tag:h,markers:e.openMarkers(
u.bytes)},await Promise.all([...this.counters.values()].map(d=>d.recount()))}return!iu(this.held.markers,o)}tell(e){let t=this.counts.get(e.stream);t?.count===e.count&&t.name===e.name||(e.count===null?
this.counts.delete(e.stream):this.counts.set(e.stream,e),this.untold.set(e.stream,e),this.wake())}};async function Th({home:r,timeLimitMs:e},t){if(!r)return null;let n=t.recovery(),s=n.signed(v.recall,{home:r.server,recovery:n.public});try{return(await at(r,{kind:"Recall",value:s},"Vault",e)).value}catch(o){
throw it(o,"NotRegistered")?new Qe("NoAccount"):o}}async function Lh({key:r,home:e,timeLimitMs:t},n,s){let o=r.vault(n);if(!e||!o)return;let i=s.length>0?O.vaultNotes:1/0,a={...o,notes:o.notes.slice(0,
i),groups:s.slice(0,i)},c=r.signed(v.deposit,{home:e.server,vault:a});await at(e,{kind:"Deposit",value:c},"Done",t).catch(f=>{throw it(f,"NotAllowed")?new Qe("Outdated"):f})}async function ww({key:r,home:e,
timeLimitMs:t},n){if(!e)throw new RangeError("the client has no home");for(let s of r.phrase?[r.phrase.recovery(),r.first]:[r.first]){let o=i=>s.signed(v.unregistration,{user:r.public,home:e.server,handle:n,
place:i});try{return await Lc(e,i=>({kind:"Unregister",value:o(i)}),t)}catch(i){if(!it(i,"NotAllowed"))throw i}}throw new Qe(r.phrase?"Outdated":"NeedsPhrase")}function Ih({id:r,card:e}){let t=(e?[e.value.
hint]:[]).filter(n=>se(Ye,n).length<=O.noteBytes/2);return{kind:"Group",id:r,hints:t}}function _h(r,e,t){let n=new Map;for(let s of t)s.kind==="Group"&&n.set(s.id,[...s.hints,...n.get(s.id)??[]]);for(let{
id:s}of e)n.delete(s);return[...e.map(s=>gr.restore(r,s.save())),...[...n].map(([s,o])=>new gr(r,s,o))]}var A1=64;async function Ch(r,e){let[t,n]=[new Array(r.length),r.entries()],s=async()=>{for(let[
o,i]of n)t[o]=await e(i)};return await Promise.all(Array.from({length:A1},s)),t}var O1=1024,no=class r{options;user;unfounded=new Map;constructor(e){this.options=e;let{key:t,transport:n,home:s,name:o="",timeLimitMs:i=2e4,spotCheckAfterMs:a=6e4,vouches:c=!0,protectsOwnership:f=!0,
asksBeforeRepeating:l=!1}=e;if(!Je(o,O.labelBytes))throw new RangeError(`a name has at most ${O.labelBytes} bytes`);if(!(a>0))throw new RangeError("spotCheckAfterMs must be more than 0");let u=s?new Ko(
n,s.server,n.addresses(s)):null,[h,d]=[new Ga(n,u!==null),new Af(u,i)],p=s?.addresses&&{server:s.server,addresses:s.addresses},g=p&&fr(p)?p:null;this.user={key:t instanceof cr?t:cr.import(t.exportSeed()),
name:o,home:u,homeHint:g,links:h,cards:new Map,dispatcher:d,timeLimitMs:i,spotCheckAfterMs:a,vouches:c,protectsOwnership:f,asksBeforeRepeating:l}}async register(e,t){let{key:n,home:s,dispatcher:o,timeLimitMs:i}=this.
user;if(!s)throw new RangeError("the client has no home");let a={user:n.public,home:s.server,handle:e,certificate:n.credential};await Lc(s,f=>{let l=n.signed(v.registration,{...a,place:f});return t?{kind:"\
RegisterWithToken",registration:l,token:t}:{kind:"Register",value:l}},i),o.tellAll({type:"Mended"})}unregister(e){return ww(this.user,e)}get keyring(){return this.user.key}withKeys(e){return new r({...this.
options,key:e})}static async recover(e,t){let n=new r({...t,key:e.recovery()}),s=await Th(n.user,e),o=n.withKeys(cr.restore(e,s));return o.withGroups([],s?o.keyring.open(s):[])}deposit(e,t){return Lh(
this.user,[{kind:"Handle",value:e},...t.map(Ih)],[])}async replacement(e){let{keyring:t,user:n}=this,{phrase:s}=t;if(!s)throw new Qe("NeedsPhrase");let[o,i]=await Th(n,s).then(h=>[cr.restore(s,h).keys.
number,h?t.open(h):[]]).catch(()=>[0,[]]),[a,c]=[_h(n,e,i),Math.max(o,t.keys.number)],l=(await Ch(a,h=>h.laterKey(Yu).catch(()=>null))).map(h=>h!==null&&h-c<=O1?h:0),u=this.withKeys(t.replacement(Math.
max(c,...l))).withGroups(a,i);for(let[h,d]of u.groups.entries())e[h]?.handOn(d);return u}async announceKeys(e){let[t,n]=[e.map(({id:i})=>i),new Map],s=Lh(this.user,e.map(Ih),t).then(()=>null,i=>i),o=i=>[
ur,At].some(a=>(i instanceof Ot?i.cause:i)instanceof a);return await Ch(e,i=>i.announceKeys().catch(a=>o(a)||n.set(i.id,a))),{home:await s,groups:n}}withGroups(e,t){let n=t.find(s=>s.kind==="Handle")?.
value??null;return{client:this,groups:_h(this.user,e,t),handle:n}}async found(e,t,n="SinceJoin"){if(!Je(t,O.streamNameBytes))throw new RangeError(`a name has at most ${O.streamNameBytes} bytes`);let s=`${e.
server} ${n} ${t}`,o=this.unfounded.get(s)??this.charterFor(e.server,n);this.unfounded.delete(s);try{let i=await this.chartered(e,o);return await i.create(t),i}catch(i){throw this.unfounded.set(s,o),i}}charterFor(e,t="\
SinceJoin"){return hw(this.user,e,t)}async chartered(e,t){let{addresses:n}=e,{id:s,part:o}=await dw(this.user,e,t),i=this.group(s,n?[{server:e.server,addresses:n}]:[]);return i.learn(o),i}async join(e,t){
let n=wn(e),s=this.invited(n);return{group:s,session:await s.join(n,t)}}async diagnose(e){return uw(this.user,wn(e))}invited(e){return new gr(this.user,e.group,e.hints,e)}group(e,t=[]){return new gr(this.
user,e,t)}async open(e,t){let n=await e.read(),s=n===null?await t():this.restore(n);return s.keepIn(e),n===null&&await s.persist(),s}inbox(e){return new Mf(this.user,e)}restore(e){return gr.restore(this.
user,e)}};var bi=class{addresses({web:e}){return e&&M1(e)?[e.replace(/\/+$/,"")]:[]}async*call({address:e,body:t,signal:n}){let s={method:"POST",body:t,signal:n,redirect:"error",credentials:"same-origin",referrerPolicy:"\
no-referrer"},o=await fetch(e+am,s);if(o.status!==200||!o.body)throw new Error(`HTTP status ${o.status}`);let i=o.body.getReader();for(let a=await i.read();!a.done;a=await i.read())yield a.value}};function M1(r){
if(!URL.canParse(r))return!1;let{protocol:e,hostname:t}=new URL(r);return e==="https:"||e==="http:"&&/^(localhost|127(\.\d+){3}|\[::1\])$/.test(t)}function B(r,e,...t){let n=document.createElement(r);return e&&(n.className=e),n.append(...t),n}function Ve(r,e,...t){let n=B("button",r,...t);return n.type="button",n.addEventListener("click",e),n}function yw(){
let r=e=>{e.detail<=1||(e.preventDefault(),e.stopPropagation())};addEventListener("click",r,{capture:!0})}function ee(r){let e=document.getElementById(r);if(!e)throw new Error(`the page has no #${r}`);
return e}function ye(r){return B("bdi","",or(r))}function or(r){return r.replace(/\p{Bidi_Control}/gu,"")}function Rf(r){return/[^\s\p{Cc}\p{M}\p{Default_Ignorable_Code_Point}\u2800]/u.exec(r)?.[0]}function so(r){
return r.required=!0,r.addEventListener("input",()=>r.setCustomValidity(Rf(r.value)?"":"Type a name that can be seen.")),r}function Bh(r){return Rf(r)?.toUpperCase()??""}function Tf(r,e){let t=B("span",
"avatar",Bh(e));return t.style.setProperty("--hue",String(Number.parseInt(r.slice(0,4),16)%360)),t.dataset.key=r,t.ariaHidden="true",t}function Lf(r,e){let t=r.querySelector(".unread")??r.appendChild(
B("span","unread"));t.textContent=e>999?"999+":`${e}`,e===0&&t.remove()}function oo(...r){let e=Object.assign(Ve("close",()=>t.remove()),{ariaLabel:"Close"}),t=B("p","banner",B("span","",...r),e);return t}
function Jr(r){let e=B("code","",r.slice(0,8));return e.title=r,e}function tt(r,e){return`${r.toLocaleString("en")} ${e}${Number(r)===1?"":"s"}`}function If(){let{port1:r,port2:e}=new MessageChannel;return new Promise(
t=>{r.onmessage=t,e.postMessage(null)}).finally(()=>r.close())}var xw={invite:"Group id",chain:"Authority chain",snapshot:"Snapshot",history:"History",tail:"Live tail"},_f=class{lines=new Map;serverNames=new Map;constructor(){for(let e of Object.keys(xw))this.lines.
set(e,Object.assign(B("li",""),{id:`check-${e}`})),this.set(e,"waiting");ee("checks").replaceChildren(...this.lines.values())}set(e,t,...n){let s=this.lines.get(e);s?.setAttribute("class",t),e==="tail"&&
(ee("details").className=`pill mark ${t}`),s?.replaceChildren(B("strong","",xw[e],B("span","unseen",`: ${t}. `)),B("small","",...n))}failRunning(){for(let[e,t]of this.lines)t.className==="running"&&this.
set(e,"failed")}server(e){let t=this.serverNames.get(e),n=B("span","who",...t?[ye(t)," "]:[],Jr(e));return n.dataset.server=e,n}showChain(e,{card:t}){if(t){let{server:s}=t.value.hint;this.serverNames.
set(s,t.value.name);for(let o of document.querySelectorAll(`[data-server="${s}"]`))o.replaceWith(this.server(s))}this.set("chain","passed",`${tt(e.records.length,"signed record")} from that id`);let n=e.
tenures.map(({number:s,server:o})=>{let i=e.tenures[s+1]?.copied===null?"sealed":"ended by a loss",a=s===e.current.number;return B("li",a?"current":"",this.server(o),B("small","",`Tenure ${s}, ${a?"go\
verns now":i}`))});ee("tenures").replaceChildren(...n)}showSnapshot({statement:e,streams:t}){this.set("snapshot","passed",`${tt(t.length,"stream")}, signed by tenure ${e.value.tenure}`)}};var R1=2e3;function vi(r){return(r instanceof ne?r.errors.map(({cause:t})=>t):[r]).find(t=>t instanceof Te)}async function ir(r,e=t=>{}){for(;;){let t=new Promise(n=>setTimeout(n,R1*(1+Math.random())));
try{return await r()}catch(n){if(!(n instanceof ne||n instanceof _t)||vi(n))throw n;e(n),await t}}}var Ph=(r,e)=>e.some(t=>r instanceof t),bw,vw;function T1(){return bw||(bw=[IDBIndex,IDBObjectStore,IDBCursor,IDBDatabase,IDBTransaction])}function L1(){return vw||(vw=["advance","continue","continueP\
rimaryKey"].map(r=>IDBCursor.prototype[r]))}var Uh=new WeakMap,Nh=new WeakMap,Cf=new WeakMap;function I1(r){let e=new Promise((t,n)=>{let s=()=>{r.removeEventListener("success",o),r.removeEventListener(
"error",i)},o=()=>{t(gs(r.result)),s()},i=()=>{n(r.error),s()};r.addEventListener("success",o),r.addEventListener("error",i)});return Cf.set(e,r),e}function _1(r){if(Uh.has(r))return;let e=new Promise(
(t,n)=>{let s=()=>{r.removeEventListener("complete",o),r.removeEventListener("error",i),r.removeEventListener("abort",i)},o=()=>{t(),s()},i=()=>{n(r.error||new DOMException("AbortError","AbortError")),
s()};r.addEventListener("complete",o),r.addEventListener("error",i),r.addEventListener("abort",i)});Uh.set(r,e)}var Dh={get(r,e,t){if(r instanceof IDBTransaction){if(e==="done")return Uh.get(r);if(e===
"store")return t.objectStoreNames[1]?void 0:t.objectStore(t.objectStoreNames[0])}return gs(r[e])},set(r,e,t){return r[e]=t,!0},has(r,e){return r instanceof IDBTransaction&&(e==="done"||e==="store")?!0:
e in r}};function Aw(r){Dh=r(Dh)}function C1(r){return L1().includes(r)?function(...e){return r.apply(Fh(this),e),gs(this.request)}:function(...e){return gs(r.apply(Fh(this),e))}}function B1(r){return typeof r==
"function"?C1(r):(r instanceof IDBTransaction&&_1(r),Ph(r,T1())?new Proxy(r,Dh):r)}function gs(r){if(r instanceof IDBRequest)return I1(r);if(Nh.has(r))return Nh.get(r);let e=B1(r);return Object.is(e,r)||
(Nh.set(r,e),Cf.set(e,r)),e}var Fh=r=>Cf.get(r);function Ow(r,e,{blocked:t,upgrade:n,blocking:s,terminated:o}={}){let i=indexedDB.open(r,e),a=gs(i);return n&&i.addEventListener("upgradeneeded",c=>{n(gs(
i.result),c.oldVersion,c.newVersion,gs(i.transaction),c)}),t&&i.addEventListener("blocked",c=>t(c.oldVersion,c.newVersion,c)),a.then(c=>{o&&c.addEventListener("close",()=>o()),s&&c.addEventListener("v\
ersionchange",f=>s(f.oldVersion,f.newVersion,f))}).catch(()=>{}),a}var N1=["get","getKey","getAll","getAllKeys","count"],H1=["put","add","delete","clear"],Hh={};function kw(r,e){if(!(r instanceof IDBDatabase&&!(e in r)&&typeof e=="string"))return;if(Hh[e])return Hh[e];
let t=e.replace(/FromIndex$/,""),n=e!==t,s=H1.includes(t);if(!(t in(n?IDBIndex:IDBObjectStore).prototype)||!(s||N1.includes(t)))return;let o=async function(i,...a){let c=this.transaction(i,s?"readwrit\
e":"readonly"),f=c.store;return n&&(f=f.index(a.shift())),(await Promise.all([f[t](...a),s&&c.done]))[0]};return Hh[e]=o}Aw(r=>({...r,get:(e,t,n)=>kw(e,t)||r.get(e,t,n),has:(e,t)=>!!kw(e,t)||r.has(e,t)}));
var P1=["advance","continue","continuePrimaryKey"],Sw={},jh=new WeakMap,Mw=new WeakMap,U1={get(r,e){if(!P1.includes(e))return r[e];let t=Sw[e];return t||(t=Sw[e]=function(...n){jh.set(this,Mw.get(this)[e](
...n))}),t}};async function*D1(...r){let e=this;if(e instanceof IDBCursor||(e=await e.openCursor(...r)),!e)return;e=e;let t=new Proxy(e,U1);for(Mw.set(t,e),Cf.set(t,Fh(e));e;)yield t,e=await(jh.get(t)||
e.continue()),jh.delete(t)}function Ew(r,e){return e===Symbol.asyncIterator&&Ph(r,[IDBIndex,IDBObjectStore,IDBCursor])||e==="iterate"&&Ph(r,[IDBIndex,IDBObjectStore])}Aw(r=>({...r,get(e,t,n){return Ew(
e,t)?D1:r.get(e,t,n)},has(e,t){return Ew(e,t)||r.has(e,t)}}));var qh="guildhall.group.",F1=1e3,j1=new Intl.Collator(void 0,{numeric:!0});function Tw(){navigator.storage?.persist()}function io(){return localStorage.getItem("guildhall.name")??""}function Si(r){localStorage.
setItem("guildhall.name",r)}function en(){return Object.keys(localStorage).filter(t=>t.startsWith(qh)).sort().map(t=>JSON.parse(localStorage.getItem(t)??"")).sort((t,n)=>j1.compare(t.name,n.name))}var ki;
async function Rw(r){let e=ki,t=await e?.catch(()=>null);try{if(t)return await r(t)}catch(n){if(!(n instanceof DOMException&&n.name==="InvalidStateError"))throw n}return(!ki||ki===e)&&(ki=Ow("guildhal\
l",1,{upgrade:n=>n.createObjectStore("groups")})),r(await ki)}function q1(r){return{read:()=>Rw(async e=>await e.get("groups",r)??null),update:e=>Rw(async t=>{let{store:n,done:s}=t.transaction("groups",
"readwrite",{durability:"strict"});await Promise.all([n.get(r).then(o=>n.put(e(o??null),r)),s])})}}var Qr=class r{constructor(e,t,n){this.group=e;this.store=t;[this.name,this.open,this.end]=[n?.name,n?.
open??e.id,n?.end??null],this.lastTenure=e.chain?.current.record;let s=()=>this.state==="owed"&&this.save();addEventListener("pagehide",s),document.addEventListener("visibilitychange",s)}group;store;name;open;end;lastTenure;state="\
ready";isKept=!1;static async open(e,t,n=null){let[s,o]=[Bf(t),q1(t)],i=await o.read(),a=i??s?.saved,c=a?e.restore(a):n?e.invited(n):e.group(t);return i===null&&c.markDeliveredRead(),new r(c,o,s)}keep(){
return this.isKept||this.group.keepIn(this.store),this.isKept=!0,this.group}setEnd(e){return this.end=e,this.save()}setOpen(e){this.open=e,this.list(Bf(this.group.id)?.saved)}async save(){this.name!==
void 0&&(await this.keep().persist(),this.list(void 0))}list(e){let{group:t,name:n="",open:s,end:o}=this,i={id:t.id,name:n,open:s,end:o,saved:e,visitedMs:Date.now()};localStorage.setItem(qh+t.id,JSON.
stringify(i))}saveSoon(){if(this.state!=="ready"){this.state="owed";return}this.save(),this.state="pausing",setTimeout(()=>{let e=this.state==="owed";this.state="ready",e&&this.saveSoon()},F1)}};function Bf(r){
return JSON.parse(localStorage.getItem(qh+r)??"null")}function co(){let[r,e]=[localStorage.getItem("guildhall.keys"),localStorage.getItem("guildhall.key")];return r?JSON.parse(r):e?{keyring:e}:Iw(cr.generate())}function ao(r){return localStorage.setItem(
"guildhall.keys",JSON.stringify(r)),r}function Iw(r){return ao({keyring:r.export(),unsaved:r.phrase?.words()})}function Vt(){return cr.import(co().keyring)}function _w(){let r=({public:t,keys:n})=>`${t}\
 ${n.number}`,e=r(Vt());addEventListener("storage",({key:t})=>t==="guildhall.keys"&&r(Vt())!==e&&location.reload())}function Uf(){return co().unsaved}function Nf(r){return Promise.all(en().map(async({
id:e})=>(await Qr.open(r,e)).group))}function Lw({home:r,groups:e}){if(e.size>0)throw new Error(`${e.size} of your groups did not take the change, and your earlier key may still work there`);if(r)throw r}
var K1=3e3,Pf=class{constructor(e){this.home=e;this.options={home:e,transport:new bi,asksBeforeRepeating:!0}}home;options;client(e=""){return new no({...this.options,key:Vt(),name:e,protectsOwnership:!Uf()})}async register(e,t){
await e.register(Hf(e),t).catch(n=>{if(!(n instanceof He&&n.problem.kind==="HandleTaken"))throw n})}async registerUnlessSilent(e){let t=new Promise(n=>setTimeout(n,K1));await Promise.race([ir(()=>this.
register(e)),t])}async list(e,t){let n=[...new Set([t.id,...en().map(({id:s})=>s)])].sort().join();co().listed===n||!e.keyring.certificate||(await e.deposit(Hf(e),[t,...await Nf(e)]),ao({...co(),listed:n}))}async addPhrase(){
let e=co();Iw(Vt().withRecovery());let t=this.client();await t.deposit(Hf(t),[]).catch(n=>{throw n instanceof Qe&&ao(e),n}),Lw(await t.announceKeys(await Nf(t)))}async confirmSaved(e){let t=this.client();
t.keyring.unlocked(Sr.parse(e)),await this.register(t),await t.deposit(Hf(t),await Nf(t)),ao({...co(),unsaved:void 0})}async replaceKey(e){let t=this.client().withKeys(Vt().unlocked(Sr.parse(e))),{client:n,
groups:s}=await t.replacement(await Nf(t));ao({keyring:n.keyring.export()}),Lw(await n.announceKeys(s))}async restore(e){let[{client:t,groups:n},s]=[await no.recover(Sr.parse(e),this.options),Vt()],o=s.
public===t.keyring.public;if(!o&&en().length>0)throw new Error("this browser holds another member, who would be lost; use another browser profile");ao({keyring:(o&&s.keys.number>t.keyring.keys.number?
s:t.keyring).export()});let i=async a=>{let c=await a.snapshot().catch(()=>null),f=await Qr.open(t,a.id);f.group.merge(a.save()),f.name=c?c.streams[0]?.state.settings.name:f.name??a.id.slice(0,8),await f.
save()};await Promise.all(n.map(i))}};function Hf({keyring:r}){return`web-${r.public.slice(0,16)}`}var Cw="No server could answer for this group. Try again in a moment.",$1={InviteInvalid:"This invite has expired, is used up or was revoked, or is closed to you for now. Ask for a new one.",WrongKey:"\
The key in this browser has been replaced. Restore from your recovery phrase to go on.",Banned:"You are banned from this group.",NoAccess:"You are not a member here. Unless you are banned, an invite l\
ets you in."};function Kh(r,e){return r instanceof ne&&r.errors.some(({cause:t})=>t instanceof He&&t.problem.kind===e)}function tn(r){let e=r instanceof Y&&$1[r.refusal];if(e)return e;if(r instanceof He&&
r.problem.kind==="Full")return"This server is full, and takes no more accounts. Ask its operator for more room.";if(r instanceof Ot)return`No receipt came, so that may or may not be saved. ${tn(r.cause)}`;
if(r instanceof nr)return"The server is full. Members can still read, leave and delete. Ask its operator for more room.";let t=o=>Kh(r,o);if(t("Full"))return"Your home says that the group's server is \
full. Ask its operator for more room.";if(t("Stopped"))return"Your home says that the group is stopped. Ask the operator of its server.";if(r instanceof He&&r.problem.kind==="BadToken")return"That tok\
en is not valid. It may have expired, or be used up.";if($h(r))return`This server does not let you register. Ask its operator for a token, or to allow your key: ${Vt().public}`;let n=vi(r);if(n)return`\
A server's answer failed the check \u201C${n.failure}\u201D, and was thrown away.`;if(r instanceof ne)return Cw;let s=or(r instanceof Error?r.message:String(r));return`${s.charAt(0).toUpperCase()}${s.
slice(1)}.`}function Bw(r){let e=tn(r instanceof Ot?r.cause:r);return`${e===Cw?"No receipt has come yet.":e} The page keeps trying.`}function $h(r){return r instanceof He&&r.problem.kind==="NotAllowed"}
function Ze(r,...e){let t=r instanceof De&&r.evidence,n=t?Ve("link",()=>W1(t),"Save the evidence"):"";ee("problem").replaceChildren(oo(tn(r),n&&" ",n,...e))}async function Df(r,e){r.inert=!0;try{await e()}catch(t){
r.inert=!1,Ze(t)}}function rn(){ee("problem").replaceChildren()}function W1(r){let e=URL.createObjectURL(new Blob([new Uint8Array(r)]));Object.assign(document.createElement("a"),{href:e,download:"fork\
.evidence"}).click()}var nn=ee("dialog");function Gt(r,e,t,n){let s=!1,[o,i]=[B("p",""),B("button","",t)];[o.role,i.type,nn.ariaLabel]=["alert","submit",r];let a=Ve("link",()=>nn.close(),"Not now"),c=B("form","",B("h1","",
r),...e,o,B("footer","",i,a));return c.addEventListener("submit",async f=>{f.preventDefault(),[i.disabled,o.textContent]=[!0,""];try{await n(),s=!0,c.isConnected&&nn.close()}catch(l){o.append(tn(l))}i.
disabled=!1}),nn.replaceChildren(c),nn.onclose=()=>nn.open||c.remove(),nn.open||nn.showModal(),(c.querySelector("textarea, input")??i).focus(),new Promise(f=>nn.addEventListener("close",()=>f(s),{once:!0}))}
function sn(r,e){return B("label","",r,e)}var Ff=class{constructor(e,t){this.group=e;this.enter=t}group;enter;draw(e,t){let n=e&&!e.settings.rules.closed,s=n&&(e.role!=="Member"||!e.settings.rules.no_circles);Wh("new-circle",s&&(()=>this.createCircle())),
Wh("make-invite",n&&t&&t.role!=="Member"&&(()=>this.invite(e,t)));let o=t?.id===this.group.id;Wh("leave",t&&!(o&&t.role==="Owner")&&(()=>this.leave(t))),ee("leave").textContent=`Leave this ${o?"group":
"circle"}`}createCircle(){let e=so(B("input",""));Gt("New circle",["Only those whom you invite can see a circle, or tell that it exists.",sn("Name",e)],"Create",async()=>this.enter(await this.group.createCircle(
e.value.trim())))}invite(e,t){let n=e.role==="Member"?[t.id]:[e.id,t.id],s=e.role==="Member"?"Any member of the group who has":"Anyone who has",o=B("div","",`${s} the link can join `,ye(t.settings.name),
" for 7 days.");Gt("Invite people",[o],"Make a link",async()=>{let i=new URL(`#${await this.group.invite(n)}`,location.href).href,a=Object.assign(B("textarea",""),{value:i,readOnly:!0,rows:5});Gt("Inv\
ite people",[o,sn("Link",a)],"Copy",()=>navigator.clipboard.writeText(i)),a.select()})}leave({id:e,settings:t}){let n=e===this.group.id?" or its circles":"",s=["You will no longer be able to read ",ye(
t.name),`${n}. Your messages stay.`];Gt("Leave?",[B("div","",...s)],"Leave",()=>this.group.leave(e))}};function Wh(r,e){Object.assign(ee(r),{hidden:!e,onclick:e||null})}var jf=class{constructor(e,t,n){this.user=e;this.stream=t;this.send=n;this.box.value=sessionStorage.getItem(this.key)??"";let s=ee("compose");s.addEventListener("input",()=>this.keep()),s.addEventListener(
"keydown",o=>{o.target!==this.box||o.key!=="Enter"||o.shiftKey||o.isComposing||(o.preventDefault(),s.requestSubmit())}),s.addEventListener("submit",o=>{o.preventDefault(),this.box.value.trim()&&this.submit(),
this.focus()})}user;stream;send;box=ee("draft");get key(){return`guildhall.draft.${this.user}.${this.stream}`}keep(){this.box.value?sessionStorage.setItem(this.key,this.box.value):sessionStorage.removeItem(
this.key)}focus(){this.box.focus()}show(e){this.stream=e;let t=this.box.cloneNode();t.value=sessionStorage.getItem(this.key)??"",this.box.replaceWith(t),this.box=t}close(){ee("compose").hidden=!this.box.
value}submit(){rn();try{if(new TextEncoder().encode(this.box.value).length>O.bodyBytes)throw new RangeError(`a message has at most ${tt(O.bodyBytes,"byte")}`);this.send(this.stream,this.box.value),this.
box.value="",this.keep()}catch(e){Ze(e)}}};var z1={receipt:"Waiting for a receipt",tail:"Waiting for a message that is saved"},V1="This group cannot be reached. It will catch up by itself.",G1="The group's server no longer shows the history th\
at this browser has checked. Tell the group's owner",[X1,Y1]=[5,2e3],qf=class{constructor(e,t){this.checks=e;this.register=t}checks;register;pause="Catching up";isOut=!1;isBroken=!1;offsetS=0;backlog;isRegistering=!1;awaited=null;session=null;ended=new AbortController;watch(e){
let{signal:t}=this.ended;this.session=e,addEventListener("offline",()=>this.reconnect("This device is offline"),{signal:t}),addEventListener("online",()=>this.reconnect(),{signal:t}),document.addEventListener(
"visibilitychange",()=>document.hidden||this.reconnect(),{signal:t})}reconnect(e="Reconnecting"){this.session?.reconnect(),this.pause=e,this.draw()}handle(e){if(e.kind==="Snapshot")[this.pause,this.isOut,
this.isBroken]=["Catching up",!1,!1],this.offsetS=e.snapshot.statement.value.time-performance.now()/1e3;else if(e.kind==="Commits"&&!this.pause)this.noteAge(e.state.tip.time);else if(e.kind==="CaughtU\
p")this.pause=null;else if(e.kind==="Reachable")this.isOut=!e.isReachable;else if(e.kind==="Reconnecting")this.pause=`Reconnecting. ${tn(e.cause)}`,this.isOut||=e.cause instanceof ne||e.cause instanceof
_t,this.isBroken||=["Rollback","Fork"].includes(vi(e.cause)?.failure??""),Kh(e.cause,"NotRegistered")&&this.registerAgain();else return;this.draw()}get isFollowing(){return!this.ended.signal.aborted}checkHistory(){
if(this.isBroken)throw new Error("nothing is sent until the server shows this history again")}noteAge(e){let t=()=>{this.backlog=void 0,this.draw()};clearTimeout(this.backlog),this.backlog=performance.
now()/1e3+this.offsetS-e>X1?setTimeout(t,Y1):void 0}async registerAgain(){this.isRegistering||(this.isRegistering=!0,await this.register().catch(e=>e instanceof ne||Ze(e)),this.isRegistering=!1)}setAwaited(e){
this.awaited=e,this.draw()}end(){this.ended.abort(),ee("outage").replaceChildren(),this.checks.set("tail","waiting","Ended")}draw(){if(this.ended.signal.aborted)return;let e=this.isBroken?`${G1}.`:this.
isOut?V1:"";ee("outage").textContent!==e&&(ee("outage").textContent=e);let t=this.backlog?"Catching up":this.awaited&&z1[this.awaited],n=this.pause??(this.isOut?"Waiting for the authority":t);this.checks.
set("tail",n?"running":"passed",n??"Each commit links to the last")}};var Nw=5,Z1={Join:"your join",Accept:"your entry into a circle",Decline:"your refusal of an offer",Leave:"your leaving",SetName:"a change of name",SetHome:"a change of home",SetRole:"a change of role",
Set:"a change of settings",PassOwnership:"a change of owner",Invite:"an invite",Offer:"an offer",Retract:"a retraction",Purge:"a purge",Kick:"a kick",Ban:"a ban"};function J1(r){return r.kind==="Creat\
e"?B("span","","the circle ",ye(r.name)):r.kind!=="Message"?Z1[r.kind]??"a change":/^text\//i.test(r.content_type)?ye(new TextDecoder().decode(r.body).slice(0,80)):"a message"}function zh(r){return[...r.
slice(0,Nw).flatMap((t,n)=>[n>0?", ":"",J1(t)]),r.length>Nw?", and more. ":". "]}var fo=class{constructor(e,t){this.group=e;this.keep=t}group;keep;root=Object.assign(B("div","offer"),{id:"lost",hidden:!0});get hasJoin(){
return this.group.lost().some(({addressed:e})=>e.stream===this.group.id&&e.entry.content.kind==="Join")}draw(){let e=this.group.lost();this.root.hidden=e.length===0;let t=zh(e.map(({addressed:a})=>a.entry.
content)),n=Ve("link",()=>Df(n,()=>this.each(e,a=>this.repeat(a))),"Send again"),s=Ve("link",()=>this.each(e,a=>this.group.dismiss(a)),"Dismiss"),i=[`The server ${e.every(({isCertain:a})=>a)?"has":"ma\
y have"} lost ${tt(e.length,"commit")} of yours: `,...t];this.root.replaceChildren(B("p","",...i,n," ",s))}async repeat(e){await this.group.repeat(e).catch(t=>{if(!(t instanceof Ot?t.cause instanceof Y:
t instanceof Y&&t.refusal==="NoAccess")||e.addressed.entry.content.kind!=="Create")throw t;this.group.dismiss(e),Ze("it is too late to bring that circle back. Make a new one")})}async each(e,t){let n=this.
hasJoin;try{for(let s of e)await t(s)}finally{this.draw(),await this.keep(),n&&!this.hasJoin&&location.reload()}}};var Kf=class{lines=new Map;show(e,...t){this.drop(e);let n=oo(...t);this.lines.set(e,n),ee("notice").prepend(n)}drop(e){this.lines.get(e)?.remove(),this.lines.delete(e)}};function $f(r){return r?.tenures.
findLast(({copied:e})=>e!==null)?.copied??null}function Ei(r){return`The group has gone on from a copy. What was saved after ${new Date(r*1e3).toLocaleString()} may be lost.`}function Hw({current:{copied:r,
server:e},tenures:t},n){if(r!==null)return[Ei(r)];let s=n.server(e);return t.at(-2)?.server===e?["The group's server, ",s,", has a new key. The owner signed for it."]:["The group was just handed to ",
s,". The owner and both servers signed for it."]}var Q1=20,Wf=class{constructor(e,t){this.group=e;this.people=t;this.root.id="offers",this.root.ariaLabel="Offers"}group;people;root=B("ul","");rows=new Map;drawn="";asked=0;mayHaveAny=!1;handle({kind:e}){
(e==="Offers"||(e==="Snapshot"||e==="Reachable")&&this.mayHaveAny)&&this.refresh()}async refresh(){this.mayHaveAny=!0;let e=++this.asked,n=await ir(async()=>{let a=[];if(e===this.asked)for await(let c of this.
group.offers())a.push(c);return a}).catch(()=>null);if(!n||e!==this.asked||(this.mayHaveAny=n.length>0,JSON.stringify(n)===this.drawn))return;this.drawn=JSON.stringify(n);let s=n.sort((a,c)=>c.expires-
a.expires).slice(0,Q1),o=n.length-s.length,i=s.map(a=>[JSON.stringify(a),a]);this.rows=new Map(i.map(([a,c])=>[a,this.rows.get(a)??this.row(c)])),this.root.replaceChildren(...this.rows.values(),...o>0?
[B("li","offer",`and ${tt(o,"older offer")}`)]:[])}row({circle:e,name:t,maker:n}){let s=async a=>{await Df(i,()=>this.group.write(e,{kind:a})),await this.refresh()},o=["Accept","Decline"].map(a=>Ve("l\
ink",()=>s(a),a)),i=B("li","offer",B("span","",this.people.label(n)," offers you a place in ",ye(t)),...o);return i}};var zf=class{constructor(e,t){this.outbox=e;this.screen=t;e.onChange(()=>this.draw())}outbox;screen;rows=new Map;seen=new Set;isStarted=!1;start(){this.isStarted=!0,this.draw()}send(e,t){this.added(this.
outbox.addText(crypto.randomUUID(),e,t))}retract({stream:e,position:t,entry:n}){let s=`retract ${e} ${t} `;if(!n||[...this.rows.keys()].some(i=>i.startsWith(s)))return;let o={kind:"Retract",position:t,
salt_hash:v.salt(n.salt)};this.added(this.outbox.add(s+crypto.randomUUID(),e,o))}saw(e){if(this.isStarted&&this.rows.size===0)return;let t=new Set(e.map(({header:n})=>n.author));for(let{id:n,status:s,
authorHash:o}of this.outbox.items())s==="Waiting"&&t.has(o)&&this.seen.add(n);this.draw()}added(e){e.catch(Ze),this.start(),ee("outbox").lastElementChild?.scrollIntoView({block:"nearest"})}draw(){if(!this.
isStarted)return;let e=new Map(this.outbox.items().flatMap(n=>this.isListed(n)?[[n.id,n]]:[]));for(let[n,{shown:s,content:o}]of this.rows){if(e.has(n))continue;s.remove(),this.rows.delete(n);let i=o?.
kind==="Message"&&this.outbox.get(n);i&&this.screen.stream(i.stream)?.timeline.scrollToEnd()}for(let n of e.values())this.drawRow(n);let t=n=>[...e.values()].some(s=>s.status===n&&this.isReadable(s));
this.screen.setAwaited(t("Sent")?"tail":t("Waiting")?"receipt":null)}isListed(e){let{id:t,stream:n,position:s}=e;return e.failure&&this.seen.delete(t),s===null?!this.seen.has(t)&&!e.isNeedless:(this.seen.
delete(t),this.rows.has(t)&&(!this.isReadable(e)||s>=(this.screen.stream(n)?.timeline.end??0n)))}isReadable({stream:e,position:t}){let n=this.screen.stream(e)?.timeline.member.floor;return n!==void 0&&
(t??n)>=n}drawRow(e){let t=this.rows.get(e.id)??this.addRow(e),[n,s,o]=this.describe(e);if(t.status===n+o)return;let i=(f,l)=>Ve("link",()=>l().catch(Ze),f),a=n==="held"||n==="failed"&&e.content,c=B("\
small","",s,ye(t.streamName),o);a&&c.append(i("Send again",()=>this.outbox.retry(e.id))),n!=="waiting"&&n!=="saved"&&c.append(i(a?"Discard":"Dismiss",()=>this.outbox.discard(e.id))),[t.status,t.shown.
className]=[n+o,n],t.shown.lastElementChild?.replaceWith(c)}addRow({id:e,stream:t,content:n}){let s=this.screen.stream(t),o=n?.kind==="Retract"?["Retract: ",ye(s?.timeline.textAt(n.position)?.slice(0,
80)??`#${n.position}`)]:[ye(n?.kind==="Message"?new TextDecoder().decode(n.body):"")],i=B("li","",B("p","unsent",...o),B("small","")),a={shown:i,content:n,streamName:s?.name??"a circle that you are no\
 longer in",status:""};return this.rows.set(e,a),ee("outbox").append(i),a}describe(e){let[{status:t,failure:n},{problem:s}]=[e,this.outbox];return n?["failed","To ",`: ${ek(n,e.content!==null)}`]:t===
"Waiting"?s?["held","To ",`: ${Bw(s)}`]:["waiting","Sending to ",""]:this.isReadable(e)?["saved","Saved in ",""]:["unreadable","Saved in ",", where you can no longer read it."]}};function ek(r,e){return r===
"Unknown"?"It may have been saved before you were removed.":r==="OverQuota"?"It is longer than you may write in this group for now.":r==="Lost"&&e?"The server has lost this. Send it again, unless it w\
as retracted or removed since.":r==="Lost"?"The server has lost a message of yours, which this browser no longer has.":tn(r==="NotMember"?new Or:new Y(r))}var tk=500,Vf=class{constructor(e,t){this.group=e;this.onNewKey=t}group;onNewKey;keyNumbers=new Map;former=new Set;names=new Map;current=new Set;wanted=new Set;isAsking=!1;edits=null;isDrawn=!0;label(e){
return this.want(e),this.knownLabel(e)}knownLabel(e){let t=B("span","who",ye(this.nameOf(e))," ",Jr(e));return t.dataset.key=e,t.classList.toggle("former",this.former.has(e)),t}avatar(e){return Tf(e,this.
nameOf(e))}keyTag(e,t,n){let s=B("small","tag");return Object.assign(s.dataset,{signer:e,number:t,words:n}),s.title="A key is replaced when a device is lost or stolen.",this.drawTag(s),s}drawTag(e){let{
signer:t="",number:n,words:s=""}=e.dataset;!e.textContent&&(this.keyNumbers.get(t)??0)>Number(n)&&(e.textContent=s)}holdTo(e){this.edits!==e&&this.current.clear(),this.edits=e}notePurges(e){e.some(({header:t,
changesRoster:n})=>t.class==="Purge"&&n)?this.refresh():this.former.size>0&&e.some(({entry:t})=>t?.content.kind==="Purge")&&this.refresh()}refresh(){this.current.clear();for(let{dataset:e}of document.
querySelectorAll("[data-key]"))this.want(e.key??"")}setRow(e,t){this.current.add(e),this.note(e,t)}note(e,{profile:t,keys:n}){let s=this.keyNumbers.get(e)??n.number;this.former.delete(e),this.names.set(
e,t.name),this.keyNumbers.set(e,Math.max(s,n.number)),n.number>s&&this.onNewKey(e),this.isDrawn=!1}want(e){this.current.has(e)||(this.current.add(e),this.wanted.add(e),this.isAsking||this.ask())}async ask(){
for(this.isAsking=!0,await If();this.wanted.size>0;){let e=[...this.wanted];this.wanted.clear();try{let t=await ir(()=>this.group.members(this.group.id,e));for(let[o,i]of t)this.note(o,i);this.draw();
let n=e.filter(o=>!t.has(o)),s=n.length>0?await ir(()=>this.recentNames()):null;for(let o of n)this.former.add(o),this.names.set(o,s?.get(o)??"");this.isDrawn=!1,this.draw()}catch(t){t instanceof Y||Ze(
t)}}this.isAsking=!1}async recentNames(){let e=new Map,{page:t}=await this.group.read(this.group.id,{kind:"Before",end:2n**64n-1n,count:tk});for(let{author:n,content:s}of t.flatMap(({entry:o})=>o??[]))
s.kind==="Join"||s.kind==="Create"?e.set(n,s.profile.name):s.kind==="SetProfile"?e.set(n,s.value.name):s.kind==="SetName"&&e.set(n,s.value);return e}draw(){if(!this.isDrawn){this.isDrawn=!0;for(let e of document.
querySelectorAll("[data-key]")){let t=e.dataset.key??"",n=e.querySelector("bdi"),s=n?this.nameOf(t):Bh(this.nameOf(t));e.classList.toggle("former",this.former.has(t)),(n??e).textContent!==s&&((n??e).textContent=
s)}for(let e of document.querySelectorAll("[data-signer]"))this.drawTag(e)}}nameOf(e){let t=this.names.get(e)??"";return Rf(t)?or(t):"someone"}};var rk=1e3,Pw=40,Uw={Owner:0,Moderator:1,Member:2},Gf=class{constructor(e,t,n,s){this.group=e;this.stream=t;this.people=n;this.onChange=s}group;stream;people;onChange;roles=new Map;listed=null;wanted=null;isListing=!1;async load({
tip:e}){if(this.wanted=e.roots.roster,!this.isListing){this.isListing=!0;try{for(;this.listed!==this.wanted;){let t=this.wanted;this.roles=await ir(()=>this.list()),this.listed=t;for(let[n]of this.shown())
this.people.want(n);this.onChange()}}catch(t){t instanceof Y||Ze(t)}this.isListing=!1}}follow(e){e.members<=Pw&&this.load(e)}roleOf(e){return this.roles.get(e)}rows(e){let t=this.shown(),n=t.map(([o,i])=>B(
"li","",this.people.avatar(o),this.people.knownLabel(o),this.people.keyTag(o,0,"new key"),i==="Member"?"":B("small","role",i.toLowerCase()))),s=e-BigInt(t.length);return s>0n&&t.length>0?[...n,B("li",
"more",`and ${tt(s,"other")}`)]:n}shown(){return[...this.roles].sort(([,e],[,t])=>Uw[e]-Uw[t]).slice(0,Pw)}async list(){let e=new Map;for await(let[t,n]of this.group.list(this.stream,"Roster"))if(this.
stream===this.group.id&&this.people.setRow(t,n),e.set(t,n.role).size>=rk)break;return e}};var Xf=class{root;choose;name=ye("");constructor(e,t){this.choose=Ve(e,t,this.name),this.root=B("li","",this.choose)}draw(e,t,n){this.name.textContent!==or(e)&&(this.name.textContent=or(e)),Lf(this.choose,
t),this.choose.ariaCurrent=String(n)}};var nk=300,sk=new Intl.DateTimeFormat(void 0,{timeStyle:"short"}),ok=new Intl.DateTimeFormat(void 0,{dateStyle:"medium",timeStyle:"medium"}),ik=new Intl.DateTimeFormat(void 0,{dateStyle:"full"});function Vh({
header:r}){return ik.format(r.time*1e3)}function Ai(r,{position:e,id:t,header:n},...s){let o=n.time*1e3,i=B("span","stamp",sk.format(o),B("span","",` \xB7 #${e}`));return i.title=`${ok.format(o)}
Commit ${t}
Tenure ${n.tenure}`,B("li",r,...s,i)}function Gh(r,e){let t=` A message was here, and commit #${e} provably removed it.`;return Ai("withheld",r,B("p","",B("strong","","Withheld."),t))}function Fw(r,e){
if(!r.entry)return Gh(r,r.purge);let{author:t,content:n}=r.entry,{people:s,checks:o}=e;if(n.kind==="Seal"){if(e.serverOf(r.header.tenure)===n.server)return Ai("event",r,B("p","",o.server(n.server)," t\
ook a new key for this group"));let l=[` Tenure ${r.header.tenure} sealed this stream. It goes on under `,o.server(n.server)];return Ai("seal",r,B("p","",B("strong","","Handoff."),...l))}if(n.kind!=="\
Message")return Ai("event",r,B("p","",...ak(n,s.label(t),e)));let i=/^text\//i.test(n.content_type)?B("p","text",or(new TextDecoder().decode(n.body))):B("p","opaque",`${tt(n.body.length,"byte")} of `,
ye(n.content_type));i.dir="auto";let{signer:a}=r.entry.annex,c=s.keyTag(t,a.kind==="Certified"?a.value.number:0,"earlier key"),f=Ai("message",r,s.avatar(t),B("div","author",s.label(t),c),i);if(t===e.me){
let l=Ve("link retract",()=>e.retract(r),"Retract");f.append(l),f.tabIndex=-1}return f}function jw(r,{entry:e,header:t}){let n=JSON.stringify(r.entry?.annex.signer)===JSON.stringify(e?.annex.signer);return r.
entry?.author===e?.author&&n&&t.time-r.header.time<nk}function ak(r,e,{people:t,checks:n}){switch(r.kind){case"Create":return[e," created ",ye(r.name)];case"Join":return[e," joined"];case"Add":return[
e," added ",t.label(r.user)];case"Offer":return[e," offered a place to ",t.label(r.user)];case"Accept":return[e," joined"];case"Decline":return[e," declined a place"];case"Certify":return[t.label(r.user),
r.certificate.number?" replaced their key":" added a recovery key"];case"Upgrade":return["The server moved this stream to a newer format"];case"Close":return["The last member went, and the server clos\
ed this circle"];case"Leave":return[e," left"];case"Kick":return[e," removed ",t.label(r.user)];case"Ban":return[e," banned ",t.label(r.user)];case"Unban":return[e," lifted the ban on ",t.label(r.user)];case"\
SetRole":return[e," made ",t.label(r.user),` a ${r.role.toLowerCase()}`];case"SetName":return[e," changed their name"];case"SetHome":return[e," changed their home"];case"SetProfile":return[e," changed\
 their profile"];case"Set":return[e,...fk(r.value)];case"Invite":return[e," made an invite"];case"Revoke":return[e," revoked an invite"];case"PauseInvite":return[e,r.is_paused?" paused an invite":" re\
sumed an invite"];case"RateInvite":return[e,` let an invite admit ${r.per_minute??"any number"} a minute`];case"Retract":return[e,` retracted #${r.position}`];case"Purge":return[e,` purged ${Dw(r.ranges)}`];case"\
Missing":return[`The copy lacked the texts of ${Dw(r.ranges)}`];case"PassOwnership":return[t.label(r.user)," is now the owner"];case"Removal":return[t.label(r.user)," is no longer in the group"];case"\
Expire":return[`Messages before #${r.before} expired`];case"Home":return["The addresses of the home ",n.server(r.home)," were noted"];case"Loss":return[`The server went on from a copy. Anything from #${r.
first_lost} until here is lost.`];case"Standby":return r.value?[n.server(r.value.server)," is now the standby. It keeps a copy of every circle."]:["The standby was dismissed"];case"HandoffAborted":return[
"A handoff to ",n.server(r.server)," was given up. That server may have read a copy."]}}function Dw(r){return r.map(({start:e,end:t})=>t>e+1n?`#${e} to #${t-1n}`:`#${e}`).join(", ")}function ck({kind:r,
value:e}){let t=e?"only moderators":"every member";switch(r){case"ReadOnly":return` let ${t} post`;case"SlowS":return e?` made members wait ${tt(e,"second")} between posts`:" turned slow mode off";case"\
NoCircles":return` let ${t} make circles`;case"Guarded":return` let ${e?"only the owner":"moderators"} set expiry and make large purges`;case"Heir":return e?" named the circle's heir":" named no heir";case"\
Closed":return e?" closed the group":" opened the group again"}}function fk(r){switch(r.kind){case"Name":return[" renamed this to ",ye(r.value)];case"Topic":return[" set the topic: ",ye(r.value)];case"\
History":return[r.value==="Full"?" opened history from here on to newcomers":" closed history to newcomers"];case"RetentionS":return[r.value===null?" turned expiry off":` made messages expire after ${tt(
r.value,"second")}`];case"KeysOpen":return[` let ${r.value?"every member":"only moderators"} set application keys`];case"Rule":return[ck(r.value)];case"Key":return[r.value?" set the key ":" removed th\
e key ",ye(r.name)]}}var qw=1e3,Xh=50,lk=80,Yf=class{constructor(e,t,n,s){this.member=e;this.context=t;this.readBefore=n;this.onRead=s;this.end=e.floor,this.root.addEventListener("scroll",()=>this.isAtEnd&&this.noteEnd()),
new ResizeObserver(()=>this.isFollowing&&this.scrollToEnd()).observe(this.root)}member;context;readBefore;onRead;top=B("div","top");list=B("ol","");root=B("div","timeline",this.top,this.list);rows=[];end;endPx=0;purgesWhileLoading=null;unreadFrom=null;firstNew=null;get isAtEnd(){
return this.root.scrollHeight-this.root.scrollTop-this.root.clientHeight<lk}get isFollowing(){return!!this.root.hidden||this.isAtEnd||this.root.scrollTop>=this.endPx}noteEnd(){this.endPx=this.root.scrollTop;
let e=this.rows.at(-1);e&&!this.root.hidden&&this.unreadFrom===null&&this.onRead(e.commit)}textAt(e){let t=this.rows.find(({commit:n,shown:s})=>n.position===e&&s.className==="message");return(t&&gf(t.
commit)?.text)??null}jumpTo(e){let[t,n]=[e[0],e.at(-1)];if(!(!t||!n||e.length<Xh||!this.isFollowing||this.purgesWhileLoading)){if(t.position>this.end)for(let{shown:s}of this.rows.splice(0))s.remove();
this.append(e,n.position+1n)}}async showUnread(e){this.unreadFrom=e;let t=()=>this.rows[0]?.commit.position??0n;for(let o=-1n;t()>e&&t()!==o&&this.rows.length<qw;)o=t(),this.purgesWhileLoading||await this.
loadOlder(o);let n=({commit:o})=>o.position>=e&&o.header.class==="Message",s=this.rows.find(o=>n(o)&&o.commit.entry?.author!==this.context.me);if([this.firstNew,this.unreadFrom]=[s&&t()<=e?s.commit.position:
null,null],this.divide(0,this.rows.length),!s||this.root.hidden)return this.scrollToEnd();s.shown.scrollIntoView({block:"start"}),this.endPx=Number.POSITIVE_INFINITY,this.isAtEnd&&this.scrollToEnd()}append(e,t){
let n=e.filter(({position:a})=>a>=this.end);t>this.end&&(this.end=t);let s=this.isFollowing,o=this.rowsOf(n);this.list.append(...o.map(({shown:a})=>a)),this.rows.push(...o);let i=n.filter(({header:a})=>a.
class==="Purge");if(this.withhold(i),this.purgesWhileLoading?.push(...i),s&&!this.purgesWhileLoading)for(let{shown:a}of this.rows.splice(0,Math.max(0,this.rows.length-qw)))a.remove();this.divide(0,1),
this.divide(Math.max(this.rows.length-o.length,0),this.rows.length),this.drawTop(),s?this.scrollToEnd():this.endPx=Number.POSITIVE_INFINITY}keepOnly(e){let t=o=>e.has(o);this.end=e.keptBefore(this.end);
for(let{commit:o,shown:i}of this.rows)t(o.position)||i.remove();this.rows=this.rows.filter(({commit:o})=>t(o.position));let n=this.rows.splice(0,this.rows.findLastIndex(({purge:o})=>o!==null&&!t(o))+1);
for(let{shown:o}of n)o.remove();this.drawTop();let s=n.at(-1);s&&this.loadOlder(s.commit.position+1n)}scrollToEnd(){this.root.hidden||(this.root.scrollTop=this.root.scrollHeight,this.noteEnd())}rowsOf(e){
return e.map(t=>({commit:t,shown:Fw(t,this.context),purge:t.purge}))}divide(e,t){this.rows.slice(e,t).forEach(({commit:n,shown:s},o)=>{let[i,a]=[this.rows[e+o-1],Vh(n)],c=!i||Vh(i.commit)!==a;s.querySelector(
".day")?.remove();let f=n.position===this.firstNew,l=[f&&"New",c&&a].filter(Boolean).join(" \xB7 ");l&&s.prepend(B("div",f?"day new":"day",l));let u=!c&&!f&&[i.shown,s].every(({className:h})=>h==="mes\
sage");s.toggleAttribute("data-continues",u&&jw(i.commit,n))})}withhold(e){if(e.length!==0)for(let[t,n]of this.rows.entries()){let s=n.shown.className==="message"&&e.find(i=>Vc(i,n.commit));if(!s)continue;
let o=Gh(n.commit,s.position);n.shown.replaceWith(o),[n.shown,n.purge]=[o,s.position],this.divide(t,t+2)}}async loadOlder(e){let t=[];this.purgesWhileLoading=t,this.drawTop();let n=await this.readBefore(
e).catch(i=>Ze(i));if(this.purgesWhileLoading!==t)return;let s=this.root.scrollHeight-this.root.scrollTop,o=this.rowsOf(n??[]);this.list.prepend(...o.map(({shown:i})=>i)),this.rows.unshift(...o),this.
divide(0,o.length+1),this.withhold(t),this.purgesWhileLoading=null,this.drawTop(),this.root.scrollTop=this.root.scrollHeight-s,this.endPx=Number.POSITIVE_INFINITY}drawTop(){let{floor:e}=this.member,t=this.
rows[0]?.commit.position??e,n=`${t} ${this.purgesWhileLoading!==null}`;if(this.top.dataset.state===n)return;if(this.top.dataset.state=n,t>e){let i=Ve("older",()=>this.loadOlder(t),`Load older (${tt(fe(
t)-fe(e),"commit")} above your floor)`);i.disabled=this.purgesWhileLoading!==null,this.top.replaceChildren(i);return}let s=fe(e),o=s===0n?"This is the start of the stream.":`The ${tt(s,"commit")} befo\
re it ${s===1n?"is":"are"} not yours to read.`;this.top.replaceChildren(B("p","floor",B("strong","",`Your floor is #${e}.`),` ${o}`))}};var uk=20,lo=class r{constructor(e,t,n,s){this.client=e;this.homeUrl=t;this.shown=s;r.current?.closed.abort(),r.current?.inbox?.close(),r.current=this;for(let{id:o,name:i}of en().filter(({id:a,end:c})=>!c&&
a!==s?.group.id)){let a=B("a","",B("span","unseen","Return to "),ye(i));this.links.set(o,Object.assign(a,{href:`#${o}`}))}n.replaceChildren(...[...this.links.values()].map(o=>B("li","",o)))}client;homeUrl;shown;static current;closed=new AbortController;links=new Map;groups=[];inbox;async start(){
let e=en().filter(({id:o})=>this.links.has(o));e.sort((o,i)=>(i.visitedMs??0)-(o.visitedMs??0));let n=(await Promise.allSettled(e.map(({id:o})=>Qr.open(this.client,o)))).flatMap(o=>o.status==="fulfill\
ed"?[o.value.keep()]:[]);this.groups=[...this.shown?[this.shown.group]:[],...n.slice(0,this.isMultiplexed?uk:0)];let{signal:s}=this.closed;addEventListener("online",()=>this.restart(),{signal:s}),document.
addEventListener("visibilitychange",()=>this.restart(),{signal:s}),s.aborted||this.restart()}markRead(e){this.shown&&this.inbox?.markRead(this.shown.group.id,e)}get isMultiplexed(){let t=performance.getEntries().
some(({name:n,nextHopProtocol:s})=>n.startsWith(this.homeUrl)&&s==="http/1.1");return this.homeUrl.startsWith("https:")&&!t}async restart(){this.inbox?.sync().catch(()=>{}),this.inbox?.close(),this.inbox=
document.hidden||this.groups.length===0?void 0:this.client.inbox(this.groups);let[e,t]=[new Map,new Map];for await(let{group:n,stream:s,count:o}of this.inbox??[]){let i=(t.get(n)??0)-(e.get(s)??0)+(o??
0);t.set(n,i),e.set(s,o??0);let a=this.links.get(n);a?Lf(a,i):this.shown?.setUnread(s,o??0)}}};var hk=100,Zf=class{constructor(e,t,n,s){this.kept=e;this.checks=s;let[{group:o},i]=[e,t.keyring.public];this.group=o,this.people=new Vf(o,c=>this.notices.show(c,this.people.label(c)," has replaced th\
eir key.")),this.actions=new Ff(o,c=>this.select(c)),this.selected=o.id,this.context={me:i,checks:s,people:this.people,serverOf:c=>o.chain?.tenures[c]?.server,retract:c=>this.pending.retract(c)},this.
composer=new jf(i,o.id,(c,f)=>this.send(c,f)),this.liveness=new qf(s,()=>n.register(t)),this.pending=new zf(o.outbox,{stream:c=>{let f=this.streams.get(c);return f&&{name:f.state.settings.name,timeline:f.
timeline}},setAwaited:c=>this.liveness.setAwaited(c)});let a=(c,f)=>{this.counts.set(c,f),this.draw(c)};this.unread=new lo(t,n.home.web,ee("others"),{group:o,setUnread:a})}kept;checks;streams=new Map;people;notices=new Kf;group;context;actions;composer;pending;unread;counts=new Map;lastRead;liveness;selected;verifiedCommits=0;isBanned=!1;caughtUp=!1;async follow(e){
ee("hall").hidden=!1;let{open:t,lastTenure:n}=this.kept;e.snapshot.streams.some(({state:c})=>c.head.stream===t)&&this.select(t),this.composer.focus(),e.snapshot.refusals.some(c=>c&&c!=="AlreadyMember")&&
this.notices.show("invite","Part of this invite is no longer good.");let{chain:s}=this.group,o=$f(s);n&&o&&!s?.continues(n)&&this.notices.show("handoff",Ei(o));let i=new Wf(this.group,this.people),a=new fo(
this.group,()=>this.kept.save());ee("notice").after(i.root,a.root),this.liveness.watch(e),await this.unread.start(),document.addEventListener("visibilitychange",()=>{this.drawTitle(),!document.hidden&&
this.streams.get(this.selected)?.timeline.isFollowing&&this.showUnread()});try{for await(let c of e)this.handle(c),this.liveness.handle(c),this.pending.saw("commits"in c?c.commits:[]),i.handle(c),c.kind===
"Lost"&&a.draw(),this.kept.name=this.streams.get(this.group.id)?.state.settings.name??this.kept.name,this.kept.saveSoon(),await If()}finally{this.liveness.end()}if(this.composer.close(),i.root.remove(),
a.draw(),a.hasJoin&&!this.isBanned)return this.notices.show(this.group.id,"You are no longer a member of this group. Your join may be lost.");await this.kept.setEnd(this.isBanned?"banned":"out"),this.
notices.show(this.group.id,this.isBanned?"You have been banned from this group.":"You are no longer a member of this group.")}handle(e){let{checks:t,group:n}=this;switch(e.kind){case"Snapshot":n.chain&&
t.showChain(n.chain,n),t.showSnapshot(e.snapshot);for(let s of e.snapshot.streams)this.open(s);for(let s of this.streams.keys())this.draw(s);for(let s of e.snapshot.disputed)this.notices.show(s,"A cir\
cle is left out: a former server showed you another history of it.");break;case"Commits":this.add(e),this.draw(e.stream);break;case"CaughtUp":if(this.caughtUp)break;this.caughtUp=!0,this.showUnread(),
this.pending.start();break;case"Newest":this.streams.get(e.stream)?.timeline.jumpTo(e.commits);break;case"StreamRemoved":this.close(e.stream);break;case"Handoff":t.showChain(e.chain,n),this.notices.show(
"handoff",...Hw(e.chain,t));break}}open({state:e,member:t,numbering:n}){let s=e.head.stream,o=this.streams.get(s),i=o!==void 0&&o.numbering.parting(n)!==null;if(s===this.group.id&&(this.people.holdTo(
e.edits),i&&this.people.refresh(),this.people.setRow(this.context.me,t)),o?.timeline.member.joined===t.joined){this.setState(o,e),i&&o.timeline.keepOnly(n),this.streams.set(s,{...o,numbering:n});return}
o?.timeline.root.remove(),this.notices.drop(s),s===this.selected&&rn();let a=async u=>{let{page:h}=await this.group.read(s,{kind:"MessagesBefore",start:0n,end:u,count:hk});return this.noteVerified(h),
h.filter((d,p)=>p===0||!d.isSkippable)},c=new Yf(t,this.context,a,u=>this.markRead(u));c.root.hidden=s!==this.selected,ee("timelines").append(c.root);let f=new Gf(this.group,s,this.people,()=>this.drawMembers()),
l=o?.button??new Xf(s===this.group.id?"wide":"circle",()=>this.select(s));o||ee("streams").append(l.root),this.streams.set(s,{timeline:c,roster:f,button:l,numbering:n,state:e}),s===this.selected&&f.load(
e),this.drawMembers()}close(e){let t=this.streams.get(e);t&&(t.timeline.root.remove(),t.button.root.remove(),this.streams.delete(e),this.notices.show(e,"You are no longer in ",ye(t.state.settings.name),
"."),this.drawMembers())}setState(e,t){let n=e.state.members!==t.members,s=e.state.settings.rules!==t.settings.rules;e.state=t,s&&this.drawActions(),n&&t.head.stream===this.selected&&this.drawMembers(),
[this.group.id,this.selected].includes(t.head.stream)&&e.roster.follow(t)}add({stream:e,state:t,end:n,...s}){let o=this.streams.get(e);if(!o)return;let i=[...s.commits,...s.notices].sort((a,c)=>Number(
a.index-c.index));if(this.setState(o,t),this.noteVerified(i),e===this.group.id){this.people.holdTo(t.edits),this.people.notePurges(i);let a=i.at(-1)?.entry?.content;this.isBanned=a?.kind==="Ban"&&a.user===
this.context.me}o.timeline.append(i,n),document.hidden&&this.caughtUp&&i.some(({header:a})=>a.class==="Message")&&this.drawTitle(!0)}drawTitle(e=document.hidden&&document.title.startsWith("\u25CF")){let t=this.
streams.get(this.selected)?.state.settings.name;t!==void 0&&(document.title=`${e?"\u25CF ":""}${or(t)} \xB7 Guildhall`)}showUnread(){let e=this.streams.get(this.selected)?.timeline,t=this.group.markers.
find(({stream:n})=>this.selected.startsWith(n))?.next??0n;e?.showUnread(t>e.member.joined?t:e.member.joined+1n)}markRead(e){!this.caughtUp||document.hidden||e===this.lastRead||(this.lastRead=e,this.unread.
markRead(e),this.kept.saveSoon())}noteVerified(e){this.verifiedCommits+=e.length,this.checks.set("history","passed",`${tt(this.verifiedCommits,"commit")} and their authors`)}select(e){this.selected=e,
this.kept.setOpen(e),this.liveness.isFollowing&&rn(),this.composer.show(e);for(let[n,{timeline:s}]of this.streams)s.root.hidden=n!==e;let t=this.streams.get(e);this.showUnread(),t?.roster.load(t.state),
this.drawMembers();for(let n of this.streams.keys())this.draw(n)}drawMembers(){let e=this.streams.get(this.selected);ee("members").replaceChildren(...e?.roster.rows(e.state.members)??[]),this.people.draw(),
this.drawActions()}drawActions(){let e=t=>{let n=this.streams.get(t);return n&&{id:t,settings:n.state.settings,role:n.roster.roleOf(this.context.me)??n.timeline.member.role}};this.actions.draw(e(this.
group.id),e(this.selected))}draw(e){let t=this.streams.get(e);if(!t)return;let{state:n}=t,o=e===this.selected&&this.lastRead?.stream===e&&t.timeline.isFollowing?0:this.counts.get(e)??0;if(t.button.draw(
n.settings.name,o,e===this.selected),e===this.selected){let{name:i,topic:a}=n.settings;this.drawTitle(),ee("title").replaceChildren(ye(i)),ee("topic").replaceChildren(...a?[ye(a)]:[]),ee("subtitle").replaceChildren(
`${this.selected===this.group.id?"Group":"Circle"} of ${tt(n.members,"member")}`,...a?[" \xB7 ",ye(a)]:[])}}send(e,t){if(!this.streams.get(e))throw new Y("NoAccess");this.liveness.checkHistory(),this.
pending.send(e,t)}};var Jf=class{constructor(e){this.account=e;ee("restore").addEventListener("click",()=>this.restore()),this.remind()}account;get host(){return new URL(this.account.home.web).host}remind(){let[e,t]=[Vt().
certificate!==null,Uf()!==void 0],n=e?"Clearing this browser's data would lose your groups.":"You have no recovery phrase. A lost key is lost for good, and a thief could lock you out.",s=Ve("link",()=>this.
open(),e?"Save your recovery phrase":"Add a recovery phrase");ee("reminder").replaceChildren(...e&&!t?[]:[oo(n," ",s)])}open(){let e=Uf();e?this.showWords(e):Vt().certificate?this.replace():this.add()}add(){
Gt("Add a recovery phrase",["Twelve words will bring you back to your groups on any device, and shut a stolen one out."],"Make the phrase",async()=>{await this.account.addPhrase().finally(()=>this.remind()),
this.open()})}showWords(e){let t=B("ol","",...e.split(" ").map(s=>B("li","",s)));t.translate=!1;let n=`Write these words down in their order, with ${this.host}. Whoever has them is you.`;Gt("Your reco\
very phrase",[n,t],"I have written them down",async()=>this.confirm())}confirm(){let t=["Type the words from your copy. This browser then forgets them.",Ve("link",()=>this.open(),"Show the words again")];
this.show("Check your copy",t,"Check",async n=>{await this.account.confirmSaved(n)})}replace(){let e="If a device of yours is lost or stolen, this shuts every other device out of your groups, and ends\
 your invites.",t=Ve("link",()=>this.restore(),"Replaced it on another device? Restore this one");this.show("Replace your key",[e,t],"Replace my key",async n=>{await this.account.replaceKey(n),location.
reload()})}restore(){let e=`If ${this.host} is your home, the phrase brings back your key and your groups.`;this.show("Restore from your phrase",[e],"Restore",async t=>{await this.account.restore(t),location.
reload()})}show(e,t,n,s){let o={rows:3,required:!0,spellcheck:!1,autocomplete:"off",autocapitalize:"off"},i=Object.assign(B("textarea",""),o);Gt(e,[...t,sn("Recovery phrase",i)],n,()=>s(i.value).finally(
()=>this.remind()))}};function Yh(r,e,t){let[n,s]=[Vt().public,io()||"You"],o=B("strong","",ye(s));o.dataset.key=n;let i=B("small","",Jr(n)," on ",ye(r.name));ee("me").replaceChildren(Tf(n,s),B("span","",o,i)),ee("me").hidden=
!1,ee("me").onclick=()=>{if(!t)return e.open();let a=so(Object.assign(B("input",""),{value:o.textContent})),c=[sn("Your name in this group",a),Ve("link",()=>e.open(),"Your key")];Gt("Your account",c,"\
Save",async()=>{a.value.trim()!==o.textContent&&await t.setName(a.value.trim()),Si(a.value.trim()),o.replaceChildren(ye(a.value.trim()))})}}var Kw={mode:"Messages",screen:Xh,newestFirst:!0},Cr=new _f;async function dk(){let r=await fetch("v1/server").catch(()=>null);if(r?.status===404)throw new Error("this copy of the page names no home: \
it lacks the file v1/server");let e=r?.ok&&await r.json().catch(()=>null);if(!e)throw new ne([]);return{...e,web:e.web??new URL(".",location.href).href}}async function Ww(r,e,t,n){let s=r.client(io()),
o=await Qr.open(s,t,n),{group:i}=o;i.clearCursors(),Cr.set("invite","passed",Jr(t),n?" from your invite":" from your last visit");let a=async()=>(Cr.set("chain","running","Asking your home"),await r.registerUnlessSilent(
s).catch(async f=>{if(!$h(f)||!await mk(r,s))throw f}),Cr.set("snapshot","running",n?"Joining":"Resuming"),(n?i.join(n,Kw):i.resume(Kw)).finally(()=>i.chain&&Cr.showChain(i.chain,i)));try{let c=await ir(
a,f=>Ze(f instanceof _t?f:"this group cannot be reached. The page keeps trying",...pk(i)));rn(),Tw(),o.name=c.snapshot.streams[0]?.state.settings.name,io()||Si(c.snapshot.streams[0]?.member.profile.name??
""),await o.setEnd(null),r.list(s,i).catch(()=>{}),history.replaceState(null,"",`#${t}`),ee("welcome").hidden=!0,Yh(r.home,e,i),await new Zf(o,s,r,Cr).follow(c)}catch(c){if(c instanceof De&&await o.save(),
n||!(c instanceof Y&&c.refusal==="NoAccess"))throw c;if(o.end==="banned")throw new Y("Banned");let[f,l]=[new fo(i,()=>o.save()),$f(i.chain)];throw f.hasJoin&&l?new Qf(f,l):(await o.setEnd("out"),c)}}var Qf=class extends Y{constructor(t,n){
super("NoAccess");this.lost=t;this.copied=n}lost;copied;show(){this.lost.draw(),Ze("you are not a member here",` ${Ei(this.copied)}`),ee("groups").before(this.lost.root)}};function pk({outbox:r}){let e=r.
items().flatMap(({status:t,content:n})=>t==="Waiting"&&n?[n]:[]);return e.length>0?[" Waiting to be sent: ",...zh(e)]:[]}function mk(r,e){let t=Object.assign(B("input",""),{required:!0,autocomplete:"o\
ff",autocapitalize:"off",spellcheck:!1}),n=B("div","",ye(r.home.name)," takes new users only with a token from its operator.");return Gt("You need a token",[n,sn("Registration token",t)],"Register",()=>r.
register(e,t.value.trim()))}function zw(r){Cr.failRunning(),ee("hall").hidden||Cr.set("tail","failed","Stopped"),Ze(r)}function $w(r,e,t){let n=ee("invite"),s=so(ee("name")),o=ee("join-button");ee("we\
lcome").hidden=!1,s.value=io();let i=en().filter(({end:f})=>!f);new lo(r.client(),r.home.web,ee("groups")).start(),i.length>0&&(ee("greeting").textContent="Welcome back"),ee("join").addEventListener("\
submit",async f=>{f.preventDefault(),rn(),o.disabled=!0;try{let l=wn(n.value);Si(s.value.trim()),await Ww(r,e,l.group,l)}catch(l){ee("invite-field").hidden=!1,zw(l)}o.disabled=!1});let a=()=>{s.disabled=
i.some(({id:f})=>f===gk(n.value)),ee("name-field").hidden=s.disabled};if(n.addEventListener("input",a),!t)return;if(/^[0-9a-f]{64}$/.test(t))throw new Error("this browser does not know that group. Res\
tore from your phrase, or join by an invite");Cr.set("invite","running");let c=wn(t);Cr.set("invite","passed",Jr(c.group)," from your invite"),n.value=t,a(),ee("invite-field").hidden=!0,ee("greeting").
textContent=s.disabled?"You are in this group already":"You are invited",(s.disabled?o:s).focus()}function gk(r){try{return wn(r).group}catch{return null}}function wk(){return location.hash.slice(1).replace(
/%([0-9a-f]{2})/gi,(r,e)=>String.fromCharCode(Number.parseInt(e,16)))}async function yk(){if(top!==self)throw new Error("this page does not run inside another");addEventListener("hashchange",()=>location.
reload()),addEventListener("unhandledrejection",({reason:n})=>Ze(n)),yw(),_w();let r=new Pf(await ir(dk,()=>Ze("this site cannot be reached. The page keeps trying")));rn();let[e,t]=[new Jf(r),wk()];if(Yh(
r.home,e),!Bf(t))return $w(r,e,t);try{await Ww(r,e,t,null)}catch(n){if(!(n instanceof Y&&ee("hall").hidden))throw n;Cr.set("snapshot","waiting","Refused"),n instanceof Qf?n.show():Ze(n),$w(r,e,"")}}yk().
catch(zw);
/*! Bundled license information:

@noble/ciphers/utils.js:
  (*! noble-ciphers - MIT License (c) 2023 Paul Miller (paulmillr.com) *)

@noble/curves/utils.js:
@noble/curves/abstract/modular.js:
@noble/curves/abstract/curve.js:
@noble/curves/abstract/edwards.js:
@noble/curves/abstract/montgomery.js:
@noble/curves/ed25519.js:
  (*! noble-curves - MIT License (c) 2022 Paul Miller (paulmillr.com) *)

@scure/bip39/index.js:
  (*! scure-bip39 - MIT License (c) 2022 Patricio Palladino, Paul Miller (paulmillr.com) *)

@scure/base/index.js:
  (*! scure-base - MIT License (c) 2022 Paul Miller (paulmillr.com) *)
*/
