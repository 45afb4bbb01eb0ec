var X0=r=>r/2**32|0,Y0=r=>r>>>0;function Hu(r,e,t,n){let s=X0(t),o=Y0(t);r.setUint32(e,n?o:s,n),r.setUint32(e+4,n?s:o,n)}function qo(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}var $o=r=>r?`"${r}" `:"";function Or(r,e=""){if(typeof r!="number")throw new TypeError($o(e)+"expected number, got "+typeof r);if(!Number.isSafeInteger(r)||r<0)throw new RangeError($o(e)+"expected integer >= 0, got "+r);return r}function Uu(r,e=""){if(typeof r!="boolean")throw new TypeError($o(e)+"expected boolean, got type="+typeof r);return r}function Ct(r,e,t=""){if(qo(r)&&(e===void 0||r.length===e))return r;e!==void 0&&Or(
e,"length");let n=qo(r),s=e!==void 0?` of length ${e}`:"",o=n?`length=${r.length}`:`type=${typeof r}`,i=$o(t)+"expected Uint8Array"+s+", got "+o;throw n?new RangeError(i):new TypeError(i)}function Yc(r,e=!0){if(e!==!0&&e!==!1)throw new TypeError('"checkFinished" expected boolean, got type='+typeof e);if(r.destroyed)throw new Error("hash was destroyed");if(e&&r.finished)throw new Error(
"digest() was already called")}function Du(r,e){Ct(r,void 0,"output");let t=e.outputLen;if(!(r.length>=t))throw new RangeError('"output" expected length >= '+t)}function Ko(...r){for(let e=0;e<r.length;e++)r[e].fill(0)}function Zc(r){return new DataView(r.buffer,r.byteOffset,r.byteLength)}var Fu=typeof Uint8Array.from([]).toHex=="function"&&typeof Uint8Array.fromHex=="function",Z0=Array.from({length:256},(r,e)=>e.toString(16).padStart(2,"0"));function Ge(r){if(Ct(r),Fu)return r.toHex();
let e=[],t="";for(let n of r)e.push(Z0[n]),e.length===4096&&(t+=e.join(""),e.length=0);return t+e.join("")}function Pu(r){return r>=48&&r<=57?r-48:r>=65&&r<=70?r-55:r>=97&&r<=102?r-87:void 0}function qe(r){
if(typeof r!="string")throw new TypeError("hex string expected, got "+typeof r);if(Fu)try{return Uint8Array.fromHex(r)}catch(s){throw s instanceof SyntaxError?new RangeError(s.message):s}let e=r.length,
t=e/2;if(e%2)throw new RangeError("hex string expected, got unpadded hex of length "+e);let n=new Uint8Array(t);for(let s=0,o=0;s<t;s++,o+=2){let i=Pu(r.charCodeAt(o)),a=Pu(r.charCodeAt(o+1));if(i===void 0||
a===void 0){let c=r[o]+r[o+1];throw new RangeError('hex string expected, got non-hex character "'+c+'" at index '+o)}n[s]=i*16+a}return n}function Rt(...r){let e=0;for(let n=0;n<r.length;n++){let s=r[n];Ct(s),e+=s.length}let t=new Uint8Array(e);for(let n=0,s=0;n<r.length;n++){let o=r[n];t.set(o,s),s+=o.length}return t}function Jc(r,e,t,n=!1){let s=Uint8Array.prototype,o=Object.getPrototypeOf,i=ArrayBuffer.isView,a=Object.prototype.hasOwnProperty,c=Object.getOwnPropertyDescriptor(o(s),Symbol.toStringTag).get;return Object.
freeze(Object.assign((l,u)=>n&&u!==void 0||!i(l)||o(l)!==s||c.call(l)!=="Uint8Array"||a.call(l,"length")||a.call(l,"buffer")||a.call(l,"byteOffset")||a.call(l,"byteLength")||l.length>e?r(l,u):t(l,l.length),
r))}function J0(r,e,t){let n=e(void 0);return r.outputLen=n.outputLen,r.blockLen=n.blockLen,r.canXOF=n.canXOF,r.create=s=>e(s),t&&Object.assign(r,t),Object.freeze(r)}function Qc(r,e){return J0((n,s)=>{
let o=r(s);try{return o.update(n).digest()}catch(i){throw o.destroy(),i}},r,e)}function Yn(r=32){Or(r,"bytesLength");let e=typeof globalThis=="object"?globalThis.crypto:null;if(typeof e?.getRandomValues!="function")throw new Error("crypto.getRandomValues must be defined");if(r>65536)
throw new RangeError(`"bytesLength" expected <= 65536, got ${r}`);return e.getRandomValues(new Uint8Array(r))}var ef=r=>({oid:Uint8Array.from([6,9,96,134,72,1,101,3,4,2,r])});var Ns=class{blockLen;outputLen;canXOF=!1;padOffset;isLE;buffer;view;finished=!1;length=0;pos=0;destroyed=!1;constructor(e,t,n,s){Or(e,"blockLen"),Or(t,"outputLen"),Or(n,"padOffset"),Uu(s,"isLE"),this.
blockLen=e,this.outputLen=t,this.padOffset=n,this.isLE=s,this.buffer=new Uint8Array(e),this.view=Zc(this.buffer)}update(e){Yc(this),Ct(e);let{view:t,buffer:n,blockLen:s}=this,o=e.length,i=!1;for(let a=0;a<
o;){let c=Math.min(s-this.pos,o-a);if(c===s){if(o-a<2*s&&e.byteLength-a>=s){n.set(o===s?e:e.subarray(a,a+s)),this.process(t,0),n.fill(0),a+=s,i=!0;continue}let f=Zc(e);for(;s<=o-a;a+=s)this.process(f,
a);i=!0;continue}n.set(a===0&&c===o?e:e.subarray(a,a+c),this.pos),this.pos+=c,a+=c,this.pos===s&&(this.process(t,0),this.pos=0,i=!0)}return this.length+=e.length,i&&this.roundClean(),this}digestInto(e){
Yc(this),Du(e,this),this.finished=!0;let{buffer:t,view:n,blockLen:s,isLE:o}=this,{pos:i}=this;t[i++]=128,t.fill(0,i),this.padOffset>s-i&&(this.process(n,0),t.fill(0)),Hu(n,s-8,this.length*8,o),this.process(
n,0),this.roundClean();let a=this.outputLen,c=a/4,f=this.get();if(a%4||c>f.length)throw new Error("invalid outputLen");for(let l=0,u=0;l<c;l++,u+=4){let h=f[l];o?(e[u]=h,e[u+1]=h>>>8,e[u+2]=h>>>16,e[u+
3]=h>>>24):(e[u]=h>>>24,e[u+1]=h>>>16,e[u+2]=h>>>8,e[u+3]=h)}}digest(){let{buffer:e,outputLen:t}=this;this.digestInto(e);let n=e.slice(0,t);return this.destroy(),n}_cloneIntoMeta(e){let{buffer:t,length:n,
finished:s,destroyed:o,pos:i}=this;return e.destroyed=o,e.finished=s,e.length=n,e.pos=i,i&&e.buffer.set(t),e}clone(){return this._cloneInto()}};function tf(r,e,t){let n=0;for(let s=2,o=0;o<r.length;s++){
let i=2;for(;s%i;)i++;if(i===s){let a=e(s)%1*4294967296|0;r[o++]=a,n=(n<<5)-n+a|0}}if(n!==t)throw new Error("invalid SHA2 constants");return r}var rf=tf(new Uint32Array(8),Math.sqrt,-1516613119);var nf=Uint32Array.from([1779033703,4089235720,3144134277,2227873595,1013904242,4271175723,2773480762,1595750129,1359893119,2917565137,2600822924,725511199,528734635,4215389547,1541459225,327033209]);var ju=tf(new Int32Array(64),Math.cbrt,-366505483),Wo=new Int32Array(new ArrayBuffer(64)),sf=!1;function Ku(r,e,t){r[e]=t>>>24,r[e+1]=t>>>16,r[e+2]=t>>>8,r[e+3]=t}var Q0=new Int32Array(8);function Wu(r,e){
let t=r[0],n=r[1],s=r[2],o=r[3],i=r[4],a=r[5],c=r[6],f=r[7],l=0,u=0;for(let h=0;h<64;h+=2){let d=h&15,m=e[d];if(h>=16){let w=e[d+1&15],y=e[d+14&15];m=(m+((w>>>7|w<<25)^(w>>>18|w<<14)^w>>>3)|0)+(e[d+9&
15]+((y>>>17|y<<15)^(y>>>19|y<<13)^y>>>10)|0)|0,e[d]=m}l=((f+ju[h]|0)+m|0)+(c^i&(a^c))|0,l=l+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|
0,f=c,c=a,a=i,i=o+l|0,o=s,s=n,n=t,t=l+u|0;let g=h+1&15,p=e[g];if(h>=16){let w=e[g+1&15],y=e[g+14&15];p=(p+((w>>>7|w<<25)^(w>>>18|w<<14)^w>>>3)|0)+(e[g+9&15]+((y>>>17|y<<15)^(y>>>19|y<<13)^y>>>10)|0)|0,
e[g]=p}l=((f+ju[h+1]|0)+p|0)+(c^i&(a^c))|0,l=l+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|0,f=c,c=a,a=i,i=o+l|0,o=s,s=n,n=t,t=l+u|0}r[0]=
t+r[0]|0,r[1]=n+r[1]|0,r[2]=s+r[2]|0,r[3]=o+r[3]|0,r[4]=i+r[4]|0,r[5]=a+r[5]|0,r[6]=c+r[6]|0,r[7]=f+r[7]|0}function eg(r,e,t,n,s,o){o.set(t);for(let a=0;;a+=64){let c=Math.min(64,Math.max(0,e-a)),f=0;
for(;f+4<=c;f+=4){let d=a+f;s[f>>>2]=r[d]<<24|r[d+1]<<16|r[d+2]<<8|r[d+3]}for(let d=f>>>2;d<16;d++)s[d]=0;let l=0,u=24;for(;f<c;f++,u-=8)l|=r[a+f]<<u;e>=a&&c<64&&(s[f>>>2]=l|128<<u);let h=e-a<56;if(h&&
(s[15]=e*8),Wu(o,s),h)break}let i=new Uint8Array(n);for(let a=0;a<n;a+=4)Ku(i,a,o[a>>>2]);return i}function tg(r,e,t,n){let s=!sf,o=s?Wo:new Int32Array(16),i=s?Q0:new Int32Array(8);s&&(sf=!0);try{return eg(
r,e,t,n,o,i)}finally{for(let a=0;a<16;a++)o[a]=0;for(let a=0;a<8;a++)i[a]=0;s&&(sf=!1)}}function rg(r,e){let t=r.outputLen;return Jc(r,119,(n,s)=>tg(n,s,e,t))}var af=class extends Ns{S;constructor(e,t){
super(64,e,8,!1);let n=new Int32Array(8);n.set(t),this.S=n}get(){return this.S}_cloneInto(e){return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let n=0;n<16;n++,t+=
4)Wo[n]=e.getInt32(t,!1);Wu(this.S,Wo)}roundClean(){for(let e=0;e<16;e++)Wo[e]=0}destroy(){this.destroyed=!0,this.buffer.fill(0);for(let e=0;e<8;e++)this.S[e]=0}},cf=class extends af{constructor(){super(
32,rf)}};var qu=(()=>{let r=new Uint32Array(160),e=BigInt,t=e(2),n=e(3),s=e(2**32);for(let o=2,i=0;i<160;o++){let a=2;for(;o%a;)a++;if(a<o)continue;let c=e(o)<<e(192),f=e(Math.ceil(Math.cbrt(o)*2**40))<<e(24),
l;do l=f,f=(t*l+c/(l*l))/n;while(f<l);r[i++]=Number(l/s),r[i++]=Number(l%s)}return r})(),zo=new Uint32Array(16),Vo=new Uint32Array(16),ng=new Int32Array(16),of=!1;function zu(r,e,t){let n=r[0]|0,s=r[1]|
0,o=r[2]|0,i=r[3]|0,a=r[4]|0,c=r[5]|0,f=r[6]|0,l=r[7]|0,u=r[8]|0,h=r[9]|0,d=r[10]|0,m=r[11]|0,g=r[12]|0,p=r[13]|0,w=r[14]|0,y=r[15]|0;for(let k=0;k<80;k++){let S=k&15;if(k>=16){let A=e[S+1&15],C=t[S+1&
15],D=e[S+14&15],X=t[S+14&15],re=A>>>1^C<<31^A>>>8^C<<24^A>>>7,oe=A<<31^C>>>1^A<<24^C>>>8^A<<25^C>>>7,ee=D>>>19^X<<13^D<<3^X>>>29^D>>>6,ve=D<<13^X>>>19^D>>>29^X<<3^D<<26^X>>>6,Be=t[S+9&15]+t[S]+(oe>>>
0)+(ve>>>0);e[S]=e[S+9&15]+e[S]+re+ee+(Be/2**32|0),t[S]=Be}let O=u>>>14^h<<18^u>>>18^h<<14^u<<23^h>>>9,U=u<<18^h>>>14^u<<14^h>>>18^u>>>9^h<<23,T=(y>>>0)+qu[2*k+1]+t[S]+((p^h&(m^p))>>>0)+(U>>>0),Y=w+qu[2*
k]+e[S]+(g^u&(d^g))+O,q=n>>>28^s<<4^n<<30^s>>>2^n<<25^s>>>7,F=n<<4^s>>>28^n>>>2^s<<30^n>>>7^s<<25,J=n&o^a&(n^o),j=s&i^c&(s^i);w=g,y=p,g=d,p=m,d=u,m=h;let $=(l>>>0)+T;u=f+Y+($/2**32|0)|0,h=$|0,f=a,l=c,
a=o,c=i,o=n,i=s;let G=T+(F>>>0)+(j>>>0);n=Y+q+J+(G/2**32|0)|0,s=G|0}let b=(r[1]>>>0)+(s>>>0);r[0]+=n+(b/2**32|0),r[1]=b,b=(r[3]>>>0)+(i>>>0),r[2]+=o+(b/2**32|0),r[3]=b,b=(r[5]>>>0)+(c>>>0),r[4]+=a+(b/
2**32|0),r[5]=b,b=(r[7]>>>0)+(l>>>0),r[6]+=f+(b/2**32|0),r[7]=b,b=(r[9]>>>0)+(h>>>0),r[8]+=u+(b/2**32|0),r[9]=b,b=(r[11]>>>0)+(m>>>0),r[10]+=d+(b/2**32|0),r[11]=b,b=(r[13]>>>0)+(p>>>0),r[12]+=g+(b/2**
32|0),r[13]=b,b=(r[15]>>>0)+(y>>>0),r[14]+=w+(b/2**32|0),r[15]=b}function $u(r,e,t){if(t+4<=e)return r[t]<<24|r[t+1]<<16|r[t+2]<<8|r[t+3];let n=0;for(let s=0;s<4&&t+s<=e;s++)n|=(t+s<e?r[t+s]:128)<<24-
8*s;return n}function sg(r,e,t,n,s,o,i){s.set(t);let a=e<112?128:256;for(let f=0;f<a;f+=128){for(let l=0;l<16;l++)o[l]=$u(r,e,f+l*8),i[l]=$u(r,e,f+l*8+4);f+128===a&&(i[15]=e*8),zu(s,o,i)}let c=new Uint8Array(
n);for(let f=0;f<n;f+=4)Ku(c,f,s[f>>>2]);return c}function og(r,e,t,n){let s=!of,o=s?ng:new Int32Array(16),i=s?zo:new Uint32Array(16),a=s?Vo:new Uint32Array(16);s&&(of=!0);try{return sg(r,e,t,n,o,i,a)}finally{
Ko(o,i,a),s&&(of=!1)}}function ig(r,e){let t=r.outputLen;return Jc(r,239,(n,s)=>og(n,s,e,t))}var ff=class extends Ns{S;constructor(e,t){super(128,e,16,!1),this.S=new Int32Array(t)}get(){return this.S}_cloneInto(e){
return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let n=0;n<16;n++,t+=8)zo[n]=e.getUint32(t),Vo[n]=e.getUint32(t+4);zu(this.S,zo,Vo)}roundClean(){Ko(zo,Vo)}destroy(){
this.destroyed=!0,Ko(this.buffer,this.S)}},lf=class extends ff{constructor(){super(64,nf)}};var Go=rg(Qc(()=>new cf,ef(1)),rf);var uf=ig(Qc(()=>new lf,ef(3)),nf);var Te=class extends Error{failure;name="Lie";constructor(e){super(`a server's answer failed the check "${e}"`),this.failure=e}};function x(r,e){if(!r)throw new Te(e)}var hf=Array.from("0123456789abcdef",r=>r.charCodeAt(0)),Vu=Int8Array.from({length:128},(r,e)=>hf.indexOf(e)),ag=54e4,Nt=class{bytes;offset=0;items=0;constructor(e){this.bytes=e}count(e){let t=this.length(
e);return this.items+=t,x(this.items<=ag+this.bytes.length/32,"Malformed"),t}get left(){return this.bytes.length-this.offset}skip(e){return x(e<=this.left,"Malformed"),this.offset+=e,this.offset-e}take(e){
return this.bytes.subarray(this.skip(e),this.offset)}hex(e){let t=[];for(let n=this.skip(e);n<this.offset;n++){let s=this.bytes[n];t.push(hf[s>>4],hf[s&15])}return String.fromCharCode(...t)}number(e){
let t=0;for(let n=this.skip(e),s=this.offset-1;s>=n;s--)t=t*256+this.bytes[s];return t}length(e=2**31-1){let t=0;for(let n=0;n<5;n++){let s=this.number(1);if(t+=(s&127)*128**n,s<128)return x((s>0||n===
0)&&t<=e&&t<=this.left,"Malformed"),t}throw new Te("Malformed")}},Hs=class{buffer=new Uint8Array(64);size=0;grow(e){if(this.size+e>this.buffer.length){let t=new Uint8Array(2*(this.size+e));t.set(this.
buffer),this.buffer=t}return this.size+=e,this.size-e}put(e){let t=this.grow(e.length);this.buffer.set(e,t)}hex(e){let t=this.grow(e.length/2),{buffer:n}=this;for(let s=t,o=0;o<e.length;s++,o+=2){let i=(Vu[e.
charCodeAt(o)]??-1)<<4|(Vu[e.charCodeAt(o+1)]??-1);if(i<0)throw new RangeError("expected lower-case hexadecimal digits");n[s]=i}}text(e){let t=/^[ -~]{0,64}$/.test(e)?null:lr(e);if(this.length((t??e).
length),t)this.put(t);else for(let n=0;n<e.length;n++)this.number(1,e.charCodeAt(n))}number(e,t){if(!Number.isInteger(t)||t<0||t>=256**e)throw new RangeError(`${t} does not fit in ${e} bytes`);for(let n=this.
grow(e),s=t;n<this.size;n++,s>>>=8)this.buffer[n]=s}length(e){let t=e;for(;t>=128;t>>>=7)this.number(1,t&127|128);this.number(1,t)}clear(){this.size=0}finish(){return this.buffer.subarray(0,this.size)}};
function ne(r,e){let t=new Hs;return r.write(t,e),t.finish()}function Ue(r,e){let t=new Nt(e),n=r.read(t);return x(t.left===0,"Malformed"),n}function Gu(r,e){let t=new Nt(e),n=r.read(t),s=new Map;for(let o=-1;t.left>0;){let i=t.number(1);x(i>o,"Malformed"),s.set(i,t.take(t.length())),o=i}return{value:n,additions:s}}function Xu(r){return{read:e=>e.
number(r),write:(e,t)=>e.number(r,t)}}var dt=Xu(1),I=Xu(4),N={read:r=>BigInt(r.number(4))+(BigInt(r.number(4))<<32n),write(r,e){r.number(4,Number(e&0xffffffffn)),r.number(4,Number(e>>32n))}};function yt(...r){
return{read(e){let t=r[e.number(1)];return x(t!==void 0,"Malformed"),t},write(e,t){let n=r.indexOf(t);if(n<0)throw new RangeError(`${String(t)} is not one of ${r.join(", ")}`);e.number(1,n)}}}var Ye=yt(
!1,!0),it={read:r=>new Uint8Array(r.take(r.length())),write(r,e){r.length(e.length),r.put(e)}},cg=new TextDecoder("utf-8",{fatal:!0,ignoreBOM:!0}),fg=new TextEncoder;function lr(r){return fg.encode(r)}
var ge={read(r){try{return cg.decode(r.take(r.length()))}catch{throw new Te("Malformed")}},write:(r,e)=>r.text(e)};function Wr(r){return{read:e=>e.hex(r),write(e,t){if(t.length!==2*r)throw new RangeError(
`expected ${2*r} hexadecimal digits`);e.hex(t)}}}function P(r){return{read:e=>Ye.read(e)?r.read(e):null,write(e,t){Ye.write(e,t!==null),t!==null&&r.write(e,t)}}}function L(r,e){return{read(t){let n=[];
for(let s=t.count(e);s>0;s--)n.push(r.read(t));return n},write(t,n){t.length(n.length);for(let s of n)r.write(t,s)}}}function we(r,e){return{read:t=>[r.read(t),e.read(t)],write(t,n){r.write(t,n[0]),e.
write(t,n[1])}}}function Yu(r,e){let t=L(we(ge,r),e),n=([s])=>Ge(ne(ge,s));return{read(s){let o=t.read(s),i=o.map(n);return x(i.every((a,c)=>(i[c-1]??"")<a),"Malformed"),new Map(o)},write:(s,o)=>t.write(
s,[...o].sort((i,a)=>n(i)<n(a)?-1:1))}}function R(r){let e=Object.entries(r).map(([t,n])=>({name:t,field:n}));return{read(t){let n={};for(let{name:s,field:o}of e)n[s]=o.read(t);return n},write(t,n){for(let{
name:s,field:o}of e)o.write(t,n[s])}}}function Xo(r,e){return{read:t=>Object.assign(r.read(t),e.read(t)),write(t,n){r.write(t,n),e.write(t,n)}}}function Yo(r,e){let[t,n]=[yt(0,1,2),P(r)];return{read(s){
let o=t.read(s);return o===2?[n.read(s),e.read(s)]:[o===1?r.read(s):null,void 0]},write(s,[o,i]){i!==void 0&&t.write(s,2),n.write(s,o),i!==void 0&&e.write(s,i)}}}function Zo(r,e,t){return{read:n=>e(r.
read(n)),write:(n,s)=>r.write(n,t(s))}}var gn={value:yt()};function pe(r){let e=Object.entries(r).map(([n,s])=>({kind:n,body:R(s)})),t=yt(...e);return{read(n){let{kind:s,body:o}=t.read(n);return{kind:s,
...o.read(n)}},write(n,s){let o=e.find(({kind:i})=>i===s.kind);if(!o)throw new RangeError(`unknown kind ${String(s.kind)}`);t.write(n,o),o.body.write(n,s)}}}var Zn=3,ur=1,Zu=2,at=3,hr=1,Ps=4,E=Wr(32),_=Wr(32),$e=Wr(64),et=Wr(16),be="00".repeat(32);function ae(r){return R({value:r,signature:$e})}var df=yt("Member","Moderator","Owner"),Us=yt("SinceJoin","Fu\
ll"),Qo=R({name:ge,home:P(_)}),pf=pe({Salt:{value:et},Hash:{value:E}}),Jo=R({position:N,cover:pf}),mf=Wr(16),lg=pe({Homeless:{},Home:{home:_},Demoted:{home:P(_),demoted:N},Named:{home:P(_),demoted:P(N),
naming:Jo},Keyed:{home:P(_),demoted:P(N),naming:P(Jo),recovery:mf,number:I}}),dr=Zo(R({role:df,joined:N,joined_at:I,floor:N,name:ge,end:lg}),({role:r,joined:e,joined_at:t,floor:n,name:s,end:o})=>{let i={
name:s,home:"home"in o?o.home:null},[a,c]=["demoted"in o?o.demoted:null,"naming"in o?o.naming:null],f=o.kind==="Keyed"?{recovery:o.recovery,number:o.number}:{recovery:null,number:0};return{role:r,joined:e,
joined_at:t,floor:n,profile:i,demoted:a,naming:c,keys:f}},({role:r,joined:e,joined_at:t,floor:n,profile:{name:s,home:o},demoted:i,naming:a,keys:{recovery:c,number:f}})=>{let l=u=>({role:r,joined:e,joined_at:t,
floor:n,name:s,end:u});return l(c?{kind:"Keyed",home:o,demoted:i,naming:a,recovery:c,number:f}:a?{kind:"Named",home:o,demoted:i,naming:a}:i!==null?{kind:"Demoted",home:o,demoted:i}:o===null?{kind:"Hom\
eless"}:{kind:"Home",home:o})}),Ju=R({expires:I,uses:P(I)}),ug=R({maker:_,position:N,use:pe({Link:{},Offer:{},Gated:{gate:R({is_paused:Ye,per_minute:P(I)})}})}),ei=Zo(R({expires:I,end:Yo(I,ug)}),({expires:r,
end:[e,t]})=>({expires:r,uses:e,origin:t?{maker:t.maker,position:t.position,is_offer:t.use.kind==="Offer"}:null,gate:t?.use.kind==="Gated"?t.use.gate:{is_paused:!1,per_minute:null}}),({expires:r,uses:e,
origin:t,gate:n})=>{let s={kind:t?.is_offer?"Offer":"Link"},o=n.is_paused||n.per_minute!==null?{kind:"Gated",gate:n}:s;return{expires:r,end:[e,t?{...t,use:o}:void 0]}}),gf=R({user:_,time:I}),hg=R({read_only:Ye,
slow_s:I,no_circles:Ye,guarded:Ye,heir:P(_),closed:Ye}),wf={read_only:!1,slow_s:0,no_circles:!1,guarded:!1,heir:null,closed:!1},ti=Zo(R({name:ge,topic:ge,full_since:P(N),retention_s:P(I),keys_open:Ye,
keys:Yu(it,128),end:Yo(N,Yo(gf,R({losses:L(N,1024),namings:we(P(Jo),P(Jo)),rules:hg})))}),({end:[r,e],...t})=>({...t,seal:r,format:e===void 0?ur:e[1]===void 0?Zu:at,closed:e?.[0]??null,losses:e?.[1]?.
losses??[],namings:e?.[1]?.namings??[null,null],rules:e?.[1]?.rules??wf}),({seal:r,format:e,closed:t,losses:n,namings:s,rules:o,...i})=>{let a=[t,e>Zu?{losses:n,namings:s,rules:o}:void 0];return{...i,
end:[r,e>ur?a:void 0]}}),wn=R({settings:E,roster:E,members:N,bans:E,invites:E}),Ds=pe({Settings:{value:E},Roster:{root:E,members:N},Bans:{value:E},Invites:{value:E}});function Fs(r){return pe({Empty:{},
Leaf:{key:_,value:r},Branch:{},Pruned:{value:E}})}var Jn=R({version:dt,owner:_,server:_,salt:et}),Qn=R({version:dt,group:E,previous:E,tenure:I,server:_}),ri=R({order:ae(Qn),key:_}),es=R({version:dt,group:E,previous:E,owner:_}),dg=R({shared:I,records:it,
owner:_,owner_key:_,has_standing_order:Ye}),js=R({version:dt,group:E,after:E,server:_,overrules:P(dg)}),yf=R({version:dt,group:E,previous:E,tenure:I,server:_,key:_,number:I,copied:I,order:P(ae(js)),entrustment:P(
$e)}),pg=pe({StandingOrder:{value:Ye},Standby:{value:P(_)},OwnerKey:{value:_}}),zr=R({version:dt,group:E,previous:E,change:pg}),gt=pe({Genesis:{charter:ae(Jn),key:_,signature:$e},Handoff:{succession:ae(
ri),release:$e},Owner:{change:ae(es),witness:$e},Loss:{value:yf,signature:$e},Amendment:{amendment:ae(zr),consent:P($e),witness:$e}}),Xe=R({server:_,addresses:L(ge,8)}),ni=R({hint:Xe,serial:N,name:ge,
web:P(ge)}),Qu=pe({Card:{value:ae(ni)},Hint:{value:Xe}}),Xt=R({skipped:I,records:L(gt),card:P(ae(ni))});var Ht=R({recovery:_,appointment:$e,number:I,key:_,signature:$e}),eh=pe({First:{},Appointing:{value:mf},Certified:{value:Ht}}),xf=pe({First:{value:E},Group:{id:E,hints:L(Xe)},Handle:{value:ge}}),bf=R(
{number:P(I),bytes:it}),vf=R({version:N,bytes:it}),kf=R({user:_,certificate:Ht,notes:L(bf),groups:L(E),markers:P(vf)}),si=R({home:_,vault:kf}),oi=R({home:_,recovery:_}),ii=R({user:_,home:_,handle:ge});var mg=pe({ReadOnly:{value:Ye},SlowS:{value:I},NoCircles:{value:Ye},Guarded:{value:Ye},Heir:{value:P(_)},Closed:{value:Ye}}),gg=pe({Name:{value:ge},Topic:{value:ge},History:{value:Us},RetentionS:{value:P(
I)},KeysOpen:{value:Ye},Key:{name:ge,value:P(it)},Rule:{value:mg}}),ai=pe({Message:{content_type:ge,body:it},Create:{name:ge,history:Us,profile:Qo},Join:{invite:_,proof:$e,profile:Qo},Add:{user:_},Leave:{},
Kick:{user:_},Ban:{user:_},Unban:{user:_},SetRole:{user:_,role:df},SetProfile:{value:Qo},Set:{value:gg},Invite:{key:_,terms:Ju},Revoke:{key:_},Retract:{position:N,salt_hash:E},Purge:{ranges:L(R({start:N,
end:N}))},PassOwnership:{user:_,record:P(ae(es))},Removal:{user:_},Expire:{before:N,retention_s:I},Seal:{position:N,previous:E,server:_},HandoffAborted:{server:_},Upgrade:{},Offer:{user:_},Accept:{},Decline:{},
Close:{value:gf},Home:{home:_,contacts:L(Qu,4)},SetName:{value:ge},SetHome:{value:P(_)},Loss:{tenure:I,first_lost:N,owner:P(R({user:_,is_admitted:Ye}))},Certify:{user:_,certificate:Ht},PauseInvite:{key:_,
is_paused:Ye},RateInvite:{key:_,per_minute:P(I)},Standby:{value:P(Xe)}}),th=R({turn:P(I),covers:L(P(pf),2),signer:eh}),qs={turn:null,covers:[],signer:{kind:"First"}},rh=R({version:dt,author:_,salt:et,
deadline:I,content:ai}),Ef={read(r){let e=rh.read(r);return Object.assign(e,{annex:e.version<at?qs:th.read(r)})},write(r,e){rh.write(r,e),e.version>=at&&th.write(r,e.annex)}},yn=Xo(Ef,R({signature:$e})),
pt=R({stream:E,entry:yn}),wg=yt("Message","Purge","State","Seal"),nh=pe({Full:{time:I,entry:yn,changes:L(Ds)},Withheld:{time:I,author:E,entry:E,purge:N},Stripped:{time:I,entry:yn,changes:L(Ds),purge:N}}),
Mr=R({stream:E,position:N,previous:E,tree:E,tenure:I,time:I,class:wg,messages:N,state:E,author:E,entry:E}),Vr=R({stream:E,position:N,id:E}),sh=R({position:N,previous:E,peaks:L(E),roots:wn,messages:N,tenure:I,
time:I});var fi=yt("NoAccess","InviteInvalid","Banned","AlreadyMember","NotAllowed","NoSuchTarget","TooLarge","Misplaced","OwnerMustStay","DeadlinePassed","DeadlineTooFar","BadSignature","WrongHome","StaleChai\
n","HandoffUnderWay","NotMember","Unsettled","WrongTurn","WrongKey","ReadOnly","SlowMode","NoCircles","Guarded","InvitePaused","InviteBusy","GroupClosed"),yg={read(r){let e=fi.read(r);return e==="Wron\
gTurn"||e==="WrongKey"||e==="SlowMode"||e==="InviteBusy"?{kind:e,value:I.read(r)}:e},write(r,e){fi.write(r,Gr(e)),typeof e!="string"&&I.write(r,e.value)}};function Gr(r){return typeof r=="string"?r:r.
kind}function li(r){return Af(r,"WrongTurn")}function Af(r,e){let t=r?.kind==="Refused"&&r.value;return typeof t=="object"&&t.kind===e?t.value:null}var xg=R({circle:E,name:ge,maker:_,expires:I}),bg=pe(
{SourceUnconfirmed:{},TargetUnconfirmed:{},TargetAhead:{value:I},TargetBehind:{value:I}}),vg=pe({Declined:{},Stalled:{},CopyFailed:{},Incompatible:{value:dt},NoRoom:{},Clocks:{value:bg}}),Of=pe({Committed:{
value:Mr},Joined:{},Refused:{value:yg},Handoff:{value:vg},Pages:{value:E},Offers:{value:L(xg,256)},Homes:{homes:L(Xe,3),last:E},Attempt:{value:N},Seal:{value:P(yn)},Among:{index:I,siblings:L(E,11)},Returns:{
value:L(we(E,N),2048)},Own:{value:L(we(N,E),1024)}}),pr=R({group:E,tenure:I,time:I,request:P(E),heads:L(Vr,2048),verdicts:L(Of,258)}),Sf=R({opening:sh,slots:it,closing:L(E)}),Mf=R({positions:R({start:N,
end:N}),subtrees:L(E,106),last:pe({Id:{value:E},Header:{value:Mr}}),changes:L(Ds,4)}),kg=R({span:Sf,skips:it,purges:L(Sf)}),xn=2048,ci=524288,Eg=R({head:P(R({header:Mr,peaks:L(E),roots:wn})),settings:ti,
membership:L(Fs(dr),ci),seal:P(Sf),known:P(R({header:Mr,peaks:L(E),closing:L(E)})),page:P(kg),warrants:L(yn)}),Sg=pe({Roster:{value:L(Fs(dr),ci)},Bans:{value:L(Fs(N),ci)},Invites:{value:L(Fs(ei),ci)}}),
Ag=pe({Slots:{value:it},Skip:{value:Mf}}),Og=R({what:yt("Group","DeletedGroup","User"),reason:ge}),Mg=pe({Bytes:{retry_after_s:I},Length:{bytes_max:I},Circles:{most:I},Registrations:{retry_after_s:I}}),
Rg=pe({Busy:{retry_after_ms:I},Unavailable:{},UnknownGroup:{},NotRegistered:{},HandleTaken:{},NotAllowed:{},BadRequest:{value:ge},Stopped:{},Full:{},Blocked:{value:Og},OverQuota:{value:Mg},BadToken:{}}),
ui=R({server:_,nonce:et}),Tg=pe({Waiting:{},Idle:{},UpstreamDown:{},Check:{value:ui},CutOff:{}}),hi=R({salt:et,bytes:it}),Rr=ae(pr),oh=pe({Chain:{value:Xt},Verdicts:{value:Rr},Snapshot:{statement:Rr,streams:L(
Eg,xn)},Listing:{statement:Rr,header:Mr,roots:wn,through:E,rows:Sg},Tail:{statement:Rr,steps:L(Ag,16384),warrants:L(yn)},Renew:{},Done:{},Problem:{value:Rg},Status:{value:Tg},Offers:{},Attested:{value:ae(
ui)},Parcel:{value:hi},Vouch:gn,Branches:gn,Vault:{value:kf},Lag:{value:P(I)},Markers:{value:vf}}),Ig=R({header:Mr,peaks:L(E),start:N,before:L(E),ids:L(E,4096),closing:L(E)}),Xr=pe({Fork:{group:E,records:L(
gt),first:Rr,second:Rr},BeyondSeal:{group:E,records:L(gt),statement:Rr,seal:pt},Branches:{group:E,records:L(gt),first:gt,second:gt},OtherPast:{group:E,records:L(gt),first:Rr,second:Rr,past:Ig}});var di=R({user:_,home:_,group:E,known:I,tenure:I,last:P(E),hints:L(Xe),certificate:P(Ht)}),pi=R({user:_,home:_,handle:ge,certificate:P(Ht)}),gi=R({group:E,tenure:I,record:P(E),nonce:et,entries:L(pt),home:P(
Xe),sealed:P(R({from:_,parcel:hi}))}),Lg=pe({From:{start:N,count:I},Before:{end:N,count:I},MessagesFrom:{start:N,end:N,count:I},MessagesBefore:{start:N,end:N,count:I}}),Rf=R({stream:E,known:P(N),window:Lg}),
_g=yt("Full","Messages","Heads"),Bg=yt("Roster","Bans","Invites"),Cg=pe({Open:{joins:L(pt),wants:L(Rf),tail:P(_g),home:P(Xe)},Read:{value:Rf},List:{stream:E,map:Bg,from:E,rows:I},HandOff:{order:ae(Qn),
target:Xe,attempt:P(N)},Heads:{},Offers:{after:E},Homes:{},Seal:{stream:E,tenure:I},Own:{stream:E,from:N},Members:{want:Rf,users:L(_)}}),wi=R({group:E,tenure:I,record:P(E),user:_,via:P(_),nonce:et,expires:I,
operation:Cg,certificate:P(Ht)}),Ng=pe({Submit:{value:gi},Ask:{ask:ae(wi),secret:et}}),mi=R({server:_,group:E,chain:Xt}),Hg=R({heads:L(Vr),homes:L(Xe),statements:L(ae(pr))}),Tf=R({server:_,group:E,records:L(
gt),attempt:N,terms:P(Hg)}),If=R({server:_,group:E,tenure:I,parcel:P(hi)}),ih=R({certificate:Ht,signature:$e}),ah=pe({Chain:{group:E,known:I,last:P(E)},Lookup:{value:ae(di)},Submit:{value:gi},Ask:{value:ae(
wi)},Register:{value:ae(pi)},Found:{value:ae(Jn)},Witness:{group:E,chain:Xt,statement:P(ae(pr))},ViaHome:{lookup:ae(di),request:Ng,time_left_ms:I,chain:P(Xt)},Attest:{value:et},Reached:{value:ae(ui)},
Endorse:{value:ae(mi)},Mandate:{value:ae(Tf)},Deliver:{value:ae(If)},Tell:gn,Vouch:gn,Declare:gn,Reopen:{chain:Xt,order:ae(js),cosignature:P(ih)},Amend:{value:ae(zr)},Certify:{group:E,tenure:I,user:_,
certificate:Ht},Deposit:{value:ae(si)},Recall:{value:ae(oi)},Unregister:{value:ae(ii)},Appoint:{amendment:ae(zr),hint:Xe},Lag:{word:ae(mi),cosignature:P(ih)},RegisterWithToken:{registration:ae(pi),token:ge}});var yi=1,xi=16,ch=R({witness:_,time:I,root:E}),Pg=R({witness:_,time:I,record:E,path:L(E,14),signature:$e}),fh=R({witnesses:L(_,xi),held:P(we(I,N))}),lh=R({vouches:L(Pg,xi),chain:P(Xt)});var ts=globalThis.process?.getBuiltinModule?.("node:crypto");var $s=new Hs;function te(r,e){return t=>($s.clear(),$s.number(1,r),e.write($s,t),ts?.hash?.("sha256",$s.finish())??Ge(Go($s.finish())))}var Ks=we(E,E),v={entry:te(1,Xo(R({group:E,stream:E}),Ef)),signedEntry:te(
2,we(E,$e)),salt:te(3,et),author:te(4,Ks),commit:te(5,Mr),treeNode:te(6,Ks),treeRoot:te(7,Ks),mapPath:te(8,_),mapLeaf:r=>te(9,we(_,r)),mapBranch:te(10,Ks),settings:te(11,ti),state:te(12,wn),circle:te(
13,E),admission:te(14,R({group:E,stream:E,user:_})),record:te(15,gt),charter:te(16,Jn),founding:te(17,we(ae(Jn),_)),order:te(18,Qn),succession:te(19,ri),release:te(20,ae(ri)),ownerChange:te(21,es),card:te(
22,ni),statement:Ug,flatStatement:te(23,pr),ask:te(24,wi),submit:te(25,gi),parcelKey:te(31,R({use:ge,shared:E,receiver:_,salt:et})),lookup:te(26,di),registration:te(27,pi),link:te(28,it),witness:te(30,
ae(es)),nonce:te(32,et),pages:te(33,L(P(R({start:N,count:N,withheld:L(we(N,N)),skipped:L(we(N,N))})))),endorsement:te(35,mi),mandate:te(36,Tf),delivery:te(37,If),head:te(80,Vr),heads:te(81,R({group:E,
tenure:I,time:I,request:P(E),root:E,verdicts:L(Of)})),text:te(82,we(et,ge)),appointment:te(90,we(_,_)),certificate:te(91,R({user:_,number:I,key:_})),recoverySeed:te(92,et),signingSeed:te(93,we(et,I)),
sealingKey:te(94,E),deposit:te(95,si),recall:te(96,oi),unregistration:te(97,ii),vouch:te(50,ch),vouchLeaf:te(51,E),vouchNode:te(52,Ks),lossOrder:te(60,js),loss:te(61,yf),amendment:te(62,zr),consent:te(
63,ae(zr)),entrustment:te(65,Qn),amendmentWitness:te(64,we(ae(zr),P($e)))};function Lf(r){let e=[r.map(v.head)];for(let t=e[0]??[];t.length>1;e.push(t))t=t.flatMap((n,s,o)=>s%2?[]:[v.treeNode([n,o[s+1]??
be])]);return e}function Ug(r){let{heads:e,verdicts:t}=r,[n,s]=[e[0],t.at(-1)];if(e.length>1)return v.heads({...r,root:Lf(e).at(-1)?.[0]??be});if(!n||s?.kind!=="Among")return v.flatStatement(r);let o=(i,a,c)=>v.
treeNode(s.index>>>c&1?[a,i]:[i,a]);return v.heads({...r,root:s.siblings.reduce(o,v.head(n)),verdicts:t.slice(0,-1)})}function bi(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}var vi=r=>r?`"${r}" `:"";function _f(r,e=""){if(typeof r!=
"boolean")throw new TypeError(vi(e)+"expected boolean, got type="+typeof r);return r}function ki(r,e=""){if(typeof r!="number")throw new TypeError(vi(e)+"expected number, got "+typeof r);if(!Number.isSafeInteger(
r)||r<0)throw new RangeError(vi(e)+"expected integer >= 0, got "+r);return r}function mt(r,e,t=""){if(bi(r)&&(e===void 0||r.length===e))return r;e!==void 0&&ki(e,"length");let n=bi(r),s=e!==void 0?` o\
f length ${e}`:"",o=n?`length=${r.length}`:`type=${typeof r}`,i=vi(t)+"expected Uint8Array"+s+", got "+o;throw n?new RangeError(i):new TypeError(i)}function Ws(r){return new Uint32Array(r.buffer,r.byteOffset,Math.floor(r.byteLength/4))}function zs(...r){for(let e=0;e<r.length;e++)r[e].fill(0)}var mr=new Uint8Array(new Uint32Array([287454020]).buffer)[0]===68;function ct(r){return r<<24&4278190080|r<<8&16711680|r>>>8&65280|r>>>24&255}function Dg(r){for(let e=0;e<r.length;e++)r[e]=ct(r[e]);return r}var Vs=mr?r=>r:Dg;function Yr(r,e){return!r.byteLength||!e.byteLength?!1:r.buffer===e.buffer&&r.byteOffset<e.byteOffset+e.byteLength&&e.byteOffset<r.byteOffset+r.byteLength}function Ei(r,e){if(r=mt(r),e=mt(e),r.length!==e.length)return!1;let t=0;for(let n=0;n<r.length;n++)t|=r[n]^e[n];return t===0}function Gs(r,e,t=0){for(let n=t;n<r.length;n++)if(bi(r[n]))throw new TypeError(e?"AAD expected as a single argument":"AAD not supported")}function Fg(r){if(!r)return!0;let e=new Error("cannot encrypt\
() twice with same key + nonce");throw Object.defineProperty(e,"code",{value:"ERR_CIPHER_ENCRYPT_TWICE"}),e}var Si=(r,e)=>{function t(n,...s){if(mt(n,void 0,"key"),r.nonceLength!==void 0){let u=s[0];mt(
u,r.varSizeNonce?void 0:r.nonceLength,"nonce"),s[0]=Nf(u)}let o=r.tagLength,i=r.nonceLength!==void 0?1:0;r.withAAD||Gs(s,!1,i),r.withAAD&&s[i]!==void 0&&mt(s[i],void 0,"AAD");let a=e(n,...s),c=(u,h)=>{
if(h!==void 0){if(u!==2)throw new TypeError("cipher output not supported");mt(h,void 0,"output")}},f=!1;return{encrypt(u,h){return f=Fg(f),mt(u,void 0,"data"),c(a.encrypt.length,h),a.encrypt(u,h)},decrypt(u,h){
if(mt(u,void 0,"data"),o&&u.length<o)throw new Error('"ciphertext" expected length >= tagLength='+o);return c(a.decrypt.length,h),a.decrypt(u,h)}}}return Object.assign(t,r),t};function Bf(r,e,t=!0){if(ki(
r,"expectedLength"),_f(t,"onlyAligned"),e===void 0)return new Uint8Array(r);if(mt(e,r,"output"),t&&!Cf(e))throw new Error("invalid output, must be aligned");return e}function Cf(r){return r.byteOffset%4===0}function Nf(r){mt(r);let e=new Uint8Array(r.length);return e.set(r),e}var Ai=16,jg=512,qg=(()=>{let r=new Int32Array(256);for(let e=0;e<256;e++){let t=0;for(let n=0;n<8;n++)e&1<<n&&(t^=3774873600>>>7-n);r[e]=t}return r})(),fe=new Int32Array(1024),le=new Int32Array(1024),
ue=new Int32Array(1024),he=new Int32Array(1024),de=new Int32Array(4),Tt=new Uint8Array(Ai),Zr=(r,e)=>r[e]<<24|r[e+1]<<16|r[e+2]<<8|r[e+3],Jr=(r,e)=>r[e+3]<<24|r[e+2]<<16|r[e+1]<<8|r[e];function $g(r,e,t,n,s,o,i,a,c,f){let l=1<<o;for(let u=0;u<s;u++){let h=u*l;r[h]=0,e[h]=0,t[h]=0,n[h]=0;for(let d=l>>>1;d>=1;d>>>=1){let m=h+d;r[m]=i,e[m]=a,t[m]=c,n[m]=f;let g=-(f&1);f=f>>>1|c<<31,c=c>>>
1|a<<31,a=a>>>1|i<<31,i=i>>>1^3774873600&g}for(let d=2;d<l;d<<=1){let m=h+d,g=r[m],p=e[m],w=t[m],y=n[m];for(let b=1;b<d;b++){let k=h+b,S=m+b;r[S]=g^r[k],e[S]=p^e[k],t[S]=w^t[k],n[S]=y^n[k]}}}}function Xs(r,e,t,n,s,o,i,a,c){
let f=0,l=0,u=0,h=0;for(let d=3;d>=0;d--){let m=d===3?c:d===2?a:d===1?i:o;if(s){if(d<3){let b=h;h=u,u=l,l=f^b<<31^b<<30^b<<25,f=b^b>>>1^b>>>2^b>>>7}let g=m>>>24,p=(m>>>16&255)+256,w=(m>>>8&255)+512,y=(m&
255)+768;f^=r[g]^r[p]^r[w]^r[y],l^=e[g]^e[p]^e[w]^e[y],u^=t[g]^t[p]^t[w]^t[y],h^=n[g]^n[p]^n[w]^n[y]}else for(let g=0;g<4;g++){let p=qg[h&255];h=h>>>8|u<<24,u=u>>>8|l<<24,l=l>>>8|f<<24,f=f>>>8^p;let w=m>>>
4&15,y=(m&15)+16;f^=r[w]^r[y],l^=e[w]^e[y],u^=t[w]^t[y],h^=n[w]^n[y],m>>>=8}}de[0]=f,de[1]=l,de[2]=u,de[3]=h}function uh(r,e,t){let n=de[0],s=de[1],o=de[2],i=de[3];if(t)for(let a=0;a<e;a+=16){let c=i>>>
24^r[a+3],f=((i>>>16^r[a+2])&255)+256,l=((i>>>8^r[a+1])&255)+512,u=((i^r[a])&255)+768,h=fe[c]^fe[f]^fe[l]^fe[u],d=le[c]^le[f]^le[l]^le[u],m=ue[c]^ue[f]^ue[l]^ue[u],g=he[c]^he[f]^he[l]^he[u],p=g;g=m,m=
d,d=h^p<<31^p<<30^p<<25,h=p^p>>>1^p>>>2^p>>>7,c=o>>>24^r[a+7],f=((o>>>16^r[a+6])&255)+256,l=((o>>>8^r[a+5])&255)+512,u=((o^r[a+4])&255)+768,h^=fe[c]^fe[f]^fe[l]^fe[u],d^=le[c]^le[f]^le[l]^le[u],m^=ue[c]^
ue[f]^ue[l]^ue[u],g^=he[c]^he[f]^he[l]^he[u],p=g,g=m,m=d,d=h^p<<31^p<<30^p<<25,h=p^p>>>1^p>>>2^p>>>7,c=s>>>24^r[a+11],f=((s>>>16^r[a+10])&255)+256,l=((s>>>8^r[a+9])&255)+512,u=((s^r[a+8])&255)+768,h^=
fe[c]^fe[f]^fe[l]^fe[u],d^=le[c]^le[f]^le[l]^le[u],m^=ue[c]^ue[f]^ue[l]^ue[u],g^=he[c]^he[f]^he[l]^he[u],p=g,g=m,m=d,d=h^p<<31^p<<30^p<<25,h=p^p>>>1^p>>>2^p>>>7,c=n>>>24^r[a+15],f=((n>>>16^r[a+14])&255)+
256,l=((n>>>8^r[a+13])&255)+512,u=((n^r[a+12])&255)+768,n=h^fe[c]^fe[f]^fe[l]^fe[u],s=d^le[c]^le[f]^le[l]^le[u],o=m^ue[c]^ue[f]^ue[l]^ue[u],i=g^he[c]^he[f]^he[l]^he[u]}else for(let a=0;a<e;a+=16){let c=i>>>
24^r[a+12],f=((i>>>16^r[a+13])&255)+256,l=((i>>>8^r[a+14])&255)+512,u=((i^r[a+15])&255)+768,h=fe[c]^fe[f]^fe[l]^fe[u],d=le[c]^le[f]^le[l]^le[u],m=ue[c]^ue[f]^ue[l]^ue[u],g=he[c]^he[f]^he[l]^he[u],p=g;
g=m,m=d,d=h^p<<31^p<<30^p<<25,h=p^p>>>1^p>>>2^p>>>7,c=o>>>24^r[a+8],f=((o>>>16^r[a+9])&255)+256,l=((o>>>8^r[a+10])&255)+512,u=((o^r[a+11])&255)+768,h^=fe[c]^fe[f]^fe[l]^fe[u],d^=le[c]^le[f]^le[l]^le[u],
m^=ue[c]^ue[f]^ue[l]^ue[u],g^=he[c]^he[f]^he[l]^he[u],p=g,g=m,m=d,d=h^p<<31^p<<30^p<<25,h=p^p>>>1^p>>>2^p>>>7,c=s>>>24^r[a+4],f=((s>>>16^r[a+5])&255)+256,l=((s>>>8^r[a+6])&255)+512,u=((s^r[a+7])&255)+
768,h^=fe[c]^fe[f]^fe[l]^fe[u],d^=le[c]^le[f]^le[l]^le[u],m^=ue[c]^ue[f]^ue[l]^ue[u],g^=he[c]^he[f]^he[l]^he[u],p=g,g=m,m=d,d=h^p<<31^p<<30^p<<25,h=p^p>>>1^p>>>2^p>>>7,c=n>>>24^r[a],f=((n>>>16^r[a+1])&
255)+256,l=((n>>>8^r[a+2])&255)+512,u=((n^r[a+3])&255)+768,n=h^fe[c]^fe[f]^fe[l]^fe[u],s=d^le[c]^le[f]^le[l]^le[u],o=m^ue[c]^ue[f]^ue[l]^ue[u],i=g^he[c]^he[f]^he[l]^he[u]}de[0]=n,de[1]=s,de[2]=o,de[3]=
i}function hh(r,e,t,n,s){de[0]=0,de[1]=0,de[2]=0,de[3]=0;let o=s>jg;return $g(fe,le,ue,he,o?4:2,o?8:4,r,e,t,n),o?1024:32}function Hf(r,e,t){let n=e.length,s=n-n%Ai;if(s>0)if(r===1024)uh(e,s,t);else for(let o=0;o<s;o+=Ai)t?Xs(fe,le,ue,he,!1,de[0]^Jr(e,o+12),de[1]^Jr(e,o+8),de[2]^Jr(e,o+4),de[3]^Jr(e,o)):Xs(fe,le,ue,he,!1,
de[0]^Zr(e,o),de[1]^Zr(e,o+4),de[2]^Zr(e,o+8),de[3]^Zr(e,o+12));if(s<n){Tt.fill(0),Tt.set(e.subarray(s));try{r===1024?uh(Tt,Ai,t):t?Xs(fe,le,ue,he,!1,de[0]^Jr(Tt,12),de[1]^Jr(Tt,8),de[2]^Jr(Tt,4),de[3]^
Jr(Tt,0)):Xs(fe,le,ue,he,!1,de[0]^Zr(Tt,0),de[1]^Zr(Tt,4),de[2]^Zr(Tt,8),de[3]^Zr(Tt,12))}finally{Tt.fill(0)}}}function Pf(r,e,t,n,s){Xs(fe,le,ue,he,r===1024,de[0]^e,de[1]^t,de[2]^n,de[3]^s)}function dh(){
return de}function ph(r){de.fill(0),Tt.fill(0),fe.fill(0,0,r),le.fill(0,0,r),ue.fill(0,0,r),he.fill(0,0,r)}var Uf=16;var zg=283;function vh(r){if(![16,24,32].includes(r.length))throw new Error('"aes key" expected Uint8Array of length 16/24/32, got length='+r.length)}function Df(r){return r<<1^zg&-(r>>7)}function mh(r,e){
let t=0;for(;e>0;e>>=1)t^=r&-(e&1),r=Df(r);return t}var me=(()=>{let r=new Uint8Array(256);for(let t=0,n=1;t<256;t++,n^=Df(n))r[t]=n;let e=new Uint8Array(256);e[0]=99;for(let t=0;t<255;t++){let n=r[255-t];n|=n<<8,e[r[t]]=(n^n>>4^n>>5^n>>6^n>>7^99)&255}
return zs(r),e})();var Vg=r=>r<<24|r>>>8,Gg=r=>r<<8|r>>>24,Mi=r=>{let e=new Int32Array(256);for(let t=0;t<256;t++){let n=me[t],s=mh(n,3)<<24|n<<16|n<<8|mh(n,2);for(let o=0;o<r;o++)s=Gg(s);e[t]=s}return e},K=Mi(0),z=Mi(1),
V=Mi(2),W=Mi(3);var Xg=(()=>{let r=new Uint8Array(16);for(let e=0,t=1;e<16;e++,t=Df(t))r[e]=t;return r})(),H=new Int32Array(60),ie=new Int32Array(4),Ys=new Int32Array(1024),rs=new Uint8Array(Uf),ns=new Uint8Array(Uf),
Tr=(r,e)=>r[e]|r[e+1]<<8|r[e+2]<<16|r[e+3]<<24,xt=(r,e,t)=>{r[e]=t,r[e+1]=t>>>8,r[e+2]=t>>>16,r[e+3]=t>>>24},gh=r=>me[r&255]|me[r>>>8&255]<<8|me[r>>>16&255]<<16|me[r>>>24]<<24;function wh(r,e){mt(r,void 0,
"aes key"),vh(r);let t=r.length,n=t>>>2,s=t+28;for(let o=0,i=0;o<n;o++,i+=4)e[o]=Tr(r,i);for(let o=n;o<s;o++){let i=e[o-1];o%n===0?i=gh(Vg(i))^Xg[o/n-1]:n>6&&(o&7)===4&&(i=gh(i)),e[o]=e[o-n]^i}return s}function ss(r,e,t,n,s){let o=s-4;r^=H[0],e^=H[1],t^=H[2],n^=H[3];let i=0,a=0,c=0,f=0;for(let l=4;l<o-4;l+=8)i=K[r&255]^z[e>>>8&255]^V[t>>>16&255]^W[n>>>24]^H[l],a=K[e&255]^z[t>>>8&255]^V[n>>>16&255]^W[r>>>
24]^H[l+1],c=K[t&255]^z[n>>>8&255]^V[r>>>16&255]^W[e>>>24]^H[l+2],f=K[n&255]^z[r>>>8&255]^V[e>>>16&255]^W[t>>>24]^H[l+3],r=K[i&255]^z[a>>>8&255]^V[c>>>16&255]^W[f>>>24]^H[l+4],e=K[a&255]^z[c>>>8&255]^
V[f>>>16&255]^W[i>>>24]^H[l+5],t=K[c&255]^z[f>>>8&255]^V[i>>>16&255]^W[a>>>24]^H[l+6],n=K[f&255]^z[i>>>8&255]^V[a>>>16&255]^W[c>>>24]^H[l+7];i=K[r&255]^z[e>>>8&255]^V[t>>>16&255]^W[n>>>24]^H[o-4],a=K[e&
255]^z[t>>>8&255]^V[n>>>16&255]^W[r>>>24]^H[o-3],c=K[t&255]^z[n>>>8&255]^V[r>>>16&255]^W[e>>>24]^H[o-2],f=K[n&255]^z[r>>>8&255]^V[e>>>16&255]^W[t>>>24]^H[o-1],ie[0]=(me[i&255]|me[a>>>8&255]<<8|me[c>>>
16&255]<<16|me[f>>>24]<<24)^H[o],ie[1]=(me[a&255]|me[c>>>8&255]<<8|me[f>>>16&255]<<16|me[i>>>24]<<24)^H[o+1],ie[2]=(me[c&255]|me[f>>>8&255]<<8|me[i>>>16&255]<<16|me[a>>>24]<<24)^H[o+2],ie[3]=(me[f&255]|
me[i>>>8&255]<<8|me[a>>>16&255]<<16|me[c>>>24]<<24)^H[o+3]}function Yg(r,e,t,n,s,o,i,a,c,f,l,u,h){let d=H[h],m=H[h+1],g=H[h+2],p=H[h+3],w=H[h+4],y=H[h+5],b=H[h+6],k=H[h+7],S=H[h+8],O=H[h+9],U=H[h+10],T=H[h+11],Y=H[h+12],q=H[h+13],F=H[h+14],J=H[h+15],j=H[h+16],
$=H[h+17],G=H[h+18],A=H[h+19],C=H[h+20],D=H[h+21],X=H[h+22],re=H[h+23],oe=H[h+24],ee=H[h+25],ve=H[h+26],Be=H[h+27],Ie=H[h+28],Pe=H[h+29],Ve=H[h+30],ot=H[h+31],Qe=H[12],Mt=H[13],Ar=H[14],Kr=H[15],pn=H[16],
Kn=H[17],Wn=H[18],zn=H[19],Vn=H[20],Gn=H[21],Xn=H[22],Gc=H[23],Xc=H[24],Do=H[25],Fo=H[26],jo=H[27];for(;l<u;l+=4,o++){let mn=r^(a?K[o^i]:W[o^i]),Ee=e^K[mn&255],Se=t^W[mn>>>24],Le=n^V[mn>>>16&255],_e=s^
z[mn>>>8&255],Ae=0,Oe=0,Me=0,Re=0;h>12&&(Ae=K[Ee&255]^z[Se>>>8&255]^V[Le>>>16&255]^W[_e>>>24]^Qe,Oe=K[Se&255]^z[Le>>>8&255]^V[_e>>>16&255]^W[Ee>>>24]^Mt,Me=K[Le&255]^z[_e>>>8&255]^V[Ee>>>16&255]^W[Se>>>
24]^Ar,Re=K[_e&255]^z[Ee>>>8&255]^V[Se>>>16&255]^W[Le>>>24]^Kr,Ee=K[Ae&255]^z[Oe>>>8&255]^V[Me>>>16&255]^W[Re>>>24]^pn,Se=K[Oe&255]^z[Me>>>8&255]^V[Re>>>16&255]^W[Ae>>>24]^Kn,Le=K[Me&255]^z[Re>>>8&255]^
V[Ae>>>16&255]^W[Oe>>>24]^Wn,_e=K[Re&255]^z[Ae>>>8&255]^V[Oe>>>16&255]^W[Me>>>24]^zn,h>20&&(Ae=K[Ee&255]^z[Se>>>8&255]^V[Le>>>16&255]^W[_e>>>24]^Vn,Oe=K[Se&255]^z[Le>>>8&255]^V[_e>>>16&255]^W[Ee>>>24]^
Gn,Me=K[Le&255]^z[_e>>>8&255]^V[Ee>>>16&255]^W[Se>>>24]^Xn,Re=K[_e&255]^z[Ee>>>8&255]^V[Se>>>16&255]^W[Le>>>24]^Gc,Ee=K[Ae&255]^z[Oe>>>8&255]^V[Me>>>16&255]^W[Re>>>24]^Xc,Se=K[Oe&255]^z[Me>>>8&255]^V[Re>>>
16&255]^W[Ae>>>24]^Do,Le=K[Me&255]^z[Re>>>8&255]^V[Ae>>>16&255]^W[Oe>>>24]^Fo,_e=K[Re&255]^z[Ae>>>8&255]^V[Oe>>>16&255]^W[Me>>>24]^jo)),Ae=K[Ee&255]^z[Se>>>8&255]^V[Le>>>16&255]^W[_e>>>24]^d,Oe=K[Se&255]^
z[Le>>>8&255]^V[_e>>>16&255]^W[Ee>>>24]^m,Me=K[Le&255]^z[_e>>>8&255]^V[Ee>>>16&255]^W[Se>>>24]^g,Re=K[_e&255]^z[Ee>>>8&255]^V[Se>>>16&255]^W[Le>>>24]^p,Ee=K[Ae&255]^z[Oe>>>8&255]^V[Me>>>16&255]^W[Re>>>
24]^w,Se=K[Oe&255]^z[Me>>>8&255]^V[Re>>>16&255]^W[Ae>>>24]^y,Le=K[Me&255]^z[Re>>>8&255]^V[Ae>>>16&255]^W[Oe>>>24]^b,_e=K[Re&255]^z[Ae>>>8&255]^V[Oe>>>16&255]^W[Me>>>24]^k,Ae=K[Ee&255]^z[Se>>>8&255]^V[Le>>>
16&255]^W[_e>>>24]^S,Oe=K[Se&255]^z[Le>>>8&255]^V[_e>>>16&255]^W[Ee>>>24]^O,Me=K[Le&255]^z[_e>>>8&255]^V[Ee>>>16&255]^W[Se>>>24]^U,Re=K[_e&255]^z[Ee>>>8&255]^V[Se>>>16&255]^W[Le>>>24]^T,Ee=K[Ae&255]^z[Oe>>>
8&255]^V[Me>>>16&255]^W[Re>>>24]^Y,Se=K[Oe&255]^z[Me>>>8&255]^V[Re>>>16&255]^W[Ae>>>24]^q,Le=K[Me&255]^z[Re>>>8&255]^V[Ae>>>16&255]^W[Oe>>>24]^F,_e=K[Re&255]^z[Ae>>>8&255]^V[Oe>>>16&255]^W[Me>>>24]^J,
Ae=K[Ee&255]^z[Se>>>8&255]^V[Le>>>16&255]^W[_e>>>24]^j,Oe=K[Se&255]^z[Le>>>8&255]^V[_e>>>16&255]^W[Ee>>>24]^$,Me=K[Le&255]^z[_e>>>8&255]^V[Ee>>>16&255]^W[Se>>>24]^G,Re=K[_e&255]^z[Ee>>>8&255]^V[Se>>>16&
255]^W[Le>>>24]^A,Ee=K[Ae&255]^z[Oe>>>8&255]^V[Me>>>16&255]^W[Re>>>24]^C,Se=K[Oe&255]^z[Me>>>8&255]^V[Re>>>16&255]^W[Ae>>>24]^D,Le=K[Me&255]^z[Re>>>8&255]^V[Ae>>>16&255]^W[Oe>>>24]^X,_e=K[Re&255]^z[Ae>>>
8&255]^V[Oe>>>16&255]^W[Me>>>24]^re,Ae=K[Ee&255]^z[Se>>>8&255]^V[Le>>>16&255]^W[_e>>>24]^oe,Oe=K[Se&255]^z[Le>>>8&255]^V[_e>>>16&255]^W[Ee>>>24]^ee,Me=K[Le&255]^z[_e>>>8&255]^V[Ee>>>16&255]^W[Se>>>24]^
ve,Re=K[_e&255]^z[Ee>>>8&255]^V[Se>>>16&255]^W[Le>>>24]^Be,f[l]=c[l]^(me[Ae&255]|me[Oe>>>8&255]<<8|me[Me>>>16&255]<<16|me[Re>>>24]<<24)^Ie,f[l+1]=c[l+1]^(me[Oe&255]|me[Me>>>8&255]<<8|me[Re>>>16&255]<<
16|me[Ae>>>24]<<24)^Pe,f[l+2]=c[l+2]^(me[Me&255]|me[Re>>>8&255]<<8|me[Ae>>>16&255]<<16|me[Oe>>>24]<<24)^Ve,f[l+3]=c[l+3]^(me[Re&255]|me[Ae>>>8&255]<<8|me[Oe>>>16&255]<<16|me[Me>>>24]<<24)^ot}}function yh(r,e,t,n,s,o,i,a,c,f){
let l=(e?n:ct(i))>>>0;if(f<=8){for(let $=0;$<f;$+=4)if(e?n=l:i=ct(l),ss(n,s,o,i,r),c[$]=a[$]^ie[0],c[$+1]=a[$+1]^ie[1],c[$+2]=a[$+2]^ie[2],c[$+3]=a[$+3]^ie[3],l=l+1>>>0,!t&&!e&&l===0){let G=ct(o)+1>>>
0;if(o=ct(G),G===0){let A=ct(s)+1>>>0;s=ct(A),A===0&&(n=ct(ct(n)+1>>>0))}}e?n=l:i=ct(l),ie[0]=n,ie[1]=s,ie[2]=o,ie[3]=i;return}let u=H[0],h=H[1],d=H[2],m=H[3],g=H[4],p=H[5],w=H[6],y=H[7],b=H[8],k=H[9],
S=H[10],O=H[11],U=r-32,T=e?u&255:m>>>24,Y,q,F,J;if(e){let $=s^h,G=o^d,A=i^m;Y=z[$>>>8&255]^V[G>>>16&255]^W[A>>>24]^g,q=K[$&255]^z[G>>>8&255]^V[A>>>16&255]^p,F=K[G&255]^z[A>>>8&255]^W[$>>>24]^w,J=K[A&255]^
V[$>>>16&255]^W[G>>>24]^y}else{let $=n^u,G=s^h,A=o^d;Y=K[$&255]^z[G>>>8&255]^V[A>>>16&255]^g,q=K[G&255]^z[A>>>8&255]^W[$>>>24]^p,F=K[A&255]^V[$>>>16&255]^W[G>>>24]^w,J=z[$>>>8&255]^V[G>>>16&255]^W[A>>>
24]^y}let j=0;for(;j<f;){let $=l&255,G=256-$<<2,A=j+G<f?j+G:f,C,D,X;if(e){let Pe=l^u;C=q^W[Pe>>>24],D=F^V[Pe>>>16&255],X=J^z[Pe>>>8&255]}else{let Pe=ct(l)^m;C=q^V[Pe>>>16&255],D=F^z[Pe>>>8&255],X=J^K[Pe&
255]}let re=z[C>>>8&255]^V[D>>>16&255]^W[X>>>24]^b,oe=K[C&255]^z[D>>>8&255]^V[X>>>16&255]^k,ee=K[D&255]^z[X>>>8&255]^W[C>>>24]^S,ve=K[X&255]^V[C>>>16&255]^W[D>>>24]^O;Yg(Y,re,oe,ee,ve,$,T,e,a,c,j,A,U);
let Be=A-j>>>2,Ie=l+Be>>>0;if(!t&&!e&&Ie<l){let Pe=ct(o)+1>>>0;if(o=ct(Pe),Pe===0){let Mt=ct(s)+1>>>0;s=ct(Mt),Mt===0&&(n=ct(ct(n)+1>>>0))}let Ve=n^u,ot=s^h,Qe=o^d;Y=K[Ve&255]^z[ot>>>8&255]^V[Qe>>>16&
255]^g,q=K[ot&255]^z[Qe>>>8&255]^W[Ve>>>24]^p,F=K[Qe&255]^V[Ve>>>16&255]^W[ot>>>24]^w,J=z[Ve>>>8&255]^V[ot>>>16&255]^W[Qe>>>24]^y}l=Ie,j=A}e?n=l:i=ct(l),ie[0]=n,ie[1]=s,ie[2]=o,ie[3]=i}var xh=1073741824;
function bh(r,e,t,n,s,o,i,a,c){let f=a.length,l=f-f%Uf;if(l>0)if(mr&&((a.byteOffset|c.byteOffset)&3)===0){let u=0;for(;u<l;){let h=l-u>xh?xh:l-u,d=h>>>2,m=new Int32Array(a.buffer,a.byteOffset+u,d),g=new Int32Array(
c.buffer,c.byteOffset+u,d);yh(r,e,t,n,s,o,i,m,g,d),n=ie[0],s=ie[1],o=ie[2],i=ie[3],u+=h}}else try{let u=0;for(;u<l;){let h=l-u>4096?4096:l-u,d=h>>>2;for(let m=0,g=u;m<d;m++,g+=4)Ys[m]=Tr(a,g);yh(r,e,t,
n,s,o,i,Ys,Ys,d),n=ie[0],s=ie[1],o=ie[2],i=ie[3];for(let m=0,g=u;m<d;m++,g+=4)xt(c,g,Ys[m]);u+=h}}finally{Ys.fill(0)}if(l<f){ss(n,s,o,i,r);try{xt(rs,0,ie[0]),xt(rs,4,ie[1]),xt(rs,8,ie[2]),xt(rs,12,ie[3]);
for(let u=l,h=0;u<f;u++,h++)c[u]=a[u]^rs[h]}finally{rs.fill(0)}}ie[0]=n,ie[1]=s,ie[2]=o,ie[3]=i}function Zg(r,e,t,n){let s=e*8,o=t*8,i=Math.floor(s/4294967296)|0,a=s|0,c=Math.floor(o/4294967296)|0,f=o|0;n?Pf(r,c,f,i,a):Pf(r,i,a,c,f)}var Oi=(r,e,t)=>n=>{if(!Number.isSafeInteger(n)||e>n||n>t){let s="["+e+".."+t+"]";throw new Error(""+r+": expected value in range "+s+", got "+n)}},kh=Si({blockSize:16,nonceLength:12,tagLength:16,withAAD:!0,
varSizeNonce:!0},function(e,t,n,...s){Gs(s,!0);let o=16,i=Oi("AAD",0,2**36),a=Oi("plaintext",0,2**36),c=Oi("nonce",12,12),f=Oi("ciphertext",16,2**36+16);mt(e,void 0,"aes key"),vh(e),c(t.length),n!==void 0&&
i(n.length);let l=Tr(t,0),u=Tr(t,4),h=Tr(t,8);function d(){let g=wh(e,H),p=new Uint8Array(e.length);try{ss(0,l,u,h,g);let w=ie[0],y=ie[1];ss(1,l,u,h,g);let b=ie[0],k=ie[1],S=-(w&1),O=w>>>1|y<<31,U=y>>>
1|b<<31,T=b>>>1|k<<31,Y=k>>>1^3774873600&S;for(let q=0,F=2;q<p.length;q+=8,F++)ss(F,l,u,h,g),xt(p,q,ie[0]),xt(p,q+4,ie[1]);return wh(p,H),{tw:g,h0:Y,h1:T,h2:U,h3:O}}finally{p.fill(0)}}function m(g,p,w,y,b,k){
let S=n?n.length:0,O=hh(p,w,y,b,k.length+S);try{n&&S&&Hf(O,n,!0),k.length&&Hf(O,k,!0),Zg(O,S,k.length,!0);let U=dh();ss(U[3]^l,U[2]^u,U[1]^h,U[0]&2147483647,g)}finally{ph(O)}}return{encrypt(g){a(g.length);
let p=g.length;try{let{tw:w,h0:y,h1:b,h2:k,h3:S}=d(),O=new Uint8Array(p+o);m(w,y,b,k,S,g);let U=ie[0],T=ie[1],Y=ie[2],q=ie[3];return xt(O,p,U),xt(O,p+4,T),xt(O,p+8,Y),xt(O,p+12,q),bh(w,!0,!0,U,T,Y,q|2147483648,
g,O.subarray(0,p)),O}finally{H.fill(0),ie.fill(0)}},decrypt(g){f(g.length);let p=g.subarray(0,-o),w=g.subarray(-o);try{let{tw:y,h0:b,h1:k,h2:S,h3:O}=d(),U=new Uint8Array(p.length);if(bh(y,!0,!0,Tr(w,0),
Tr(w,4),Tr(w,8),Tr(w,12)|2147483648,p,U),m(y,b,k,S,O,U),xt(ns,0,ie[0]),xt(ns,4,ie[1]),xt(ns,8,ie[2]),xt(ns,12,ie[3]),!Ei(w,ns))throw zs(U),new Error("invalid polyval tag");return U}finally{H.fill(0),ie.
fill(0),ns.fill(0)}}}});function Ti(r,e,t=()=>{}){if(!Array.isArray(r))throw new TypeError(`"${e}" expected array, got type=${typeof r}`);for(let n=0;n<r.length;n++)t(r[n],`${e}[${n}]`);return r}var tt=(r,e,t)=>Ct(r,e,t),os=Or;function Qr(r,e="object"){if(r===null||typeof r!="object"||Array.isArray(r)||ArrayBuffer.isView(r)||Object.prototype.toString.call(r)!=="[object Object]")throw new TypeError(e==="object"?"expected val\
id options object":`"${e}" expected object, got type=${typeof r}`);return r}var Eh=(r,e)=>Object.prototype.hasOwnProperty.call(r,e);function Ce(r,e){let t=r;if(Eh(t,e))return r[e];if(e in t){for(let n=Object.
getPrototypeOf(t);n!==null;n=Object.getPrototypeOf(n))if(Eh(n,e)){if(n===Object.prototype)return;throw new TypeError(`param "${String(e)}" is invalid: expected own property`)}}}function bn(r,e){if(typeof r!=
"function")throw new TypeError(`"${e}" is invalid: expected function, got ${typeof r}`);return r}var Ah=Ge,Ff=(...r)=>Rt(...r),Oh=r=>qe(r),Zs=qo,Js=r=>Yn(r),Ri=BigInt(0),Sh=BigInt(1),Jg=r=>r?`"${r}" `:
"";function Pt(r,e=""){if(typeof r!="boolean")throw new TypeError(Jg(e)+"expected boolean, got type="+typeof r);return r}function Qg(r){if(typeof r=="bigint"){if(!en(r))throw new RangeError("positive \
bigint expected, got "+r)}else os(r);return r}function Qs(r,e=""){if(typeof r!="number"){let t=e&&`"${e}" `;throw new TypeError(t+"expected number, got type="+typeof r)}if(!Number.isSafeInteger(r)){let t=e&&
`"${e}" `;throw new RangeError(t+"expected safe integer, got "+r)}}function Mh(r){if(typeof r!="string")throw new TypeError("hex string expected, got "+typeof r);return r===""?Ri:BigInt("0x"+r)}function Ii(r){return Mh(Ge(r))}function Ir(r){return Mh(Ge(Yt(Ct(r)).reverse()))}
function jf(r,e){if(Or(e),e===0)throw new Error("zero output length is invalid");r=Qg(r);let t=e*2,n=r.toString(16);if(n.length>t)throw new RangeError("number is too large");return qe(n.padStart(t,"0"))}
function Li(r,e){return jf(r,e).reverse()}function Yt(r){return Uint8Array.from(tt(r))}function en(r){return typeof r=="bigint"&&Ri<=r}function qf(r,e,t){return en(r)&&en(e)&&en(t)&&e<=r&&r<t}function vn(r,e,t,n){if(!qf(e,t,n))throw new RangeError("expected valid "+r+": "+t+" <= n < "+n+
", got "+e)}function $f(r){if(r<Ri)throw new Error("expected non-negative bigint, got "+r);return r===Ri?0:r.toString(2).length}var Rh=r=>(os(r,"n"),(Sh<<BigInt(r))-Sh);function Ut(r,e={},t={},n="object"){Qr(r,n),Qr(e,"fields"),Qr(t,"optFields");function s(i,a,c){let f=n==="object"?`param "${String(i)}"`:`"${n}.${String(i)}"`,l;if(!c&&a==="function")l=r[i];else try{l=
Ce(r,i)}catch{throw new TypeError(`${f} is invalid: expected own property`)}if(c&&l===void 0)return;let u=typeof l;if(u!==a||l===null)throw new TypeError(`${f} is invalid: expected ${a}, got ${u}`)}let o=(i,a)=>Object.
entries(i).forEach(([c,f])=>s(c,f,a));o(e,!1),o(t,!0)}var ut=BigInt(0),Ke=BigInt(1),kn=BigInt(2),Lh=BigInt(3),Kf=BigInt(4),_h=BigInt(5),ew=BigInt(7),Bh=BigInt(8),tw=BigInt(9),rw=BigInt(15),Ch=BigInt(16),nw=BigInt("0x10000000000000000");function De(r,e){if(e<=
ut)throw new Error("mod: expected positive modulus, got "+e);let t=r%e;return t>=ut?t:e+t}function sw(r,e,t){if(t<=Ke)throw new Error("pow: expected modulus > 1, got "+t);if(typeof e!="bigint")throw new TypeError(
"invalid exponent: expected bigint, got "+typeof e);if(e<ut)throw new Error("invalid exponent, negatives unsupported");if(e===ut)return Ke;if(e===Ke)return r;let n=r%t;if(n<ut&&(n+=t),e<nw){let a=Ke;for(;e>
ut;)e&Ke&&(a=a*n%t),n=n*n%t,e>>=Ke;return a}let s=[];for(;e>ut;)s.push(Number(e&rw)),e>>=Kf;let o=new Array(16);o[0]=Ke,o[1]=n;for(let a=2;a<16;a++)o[a]=o[a-1]*n%t;let i=o[s[s.length-1]];for(let a=s.length-
2;a>=0;a--){i=i*i%t,i=i*i%t,i=i*i%t,i=i*i%t;let c=s[a];c!==0&&(i=i*o[c]%t)}return i}function Dt(r,e,t){if(t<=Ke)throw new Error("pow2: expected modulus > 1, got "+t);if(e<ut)throw new Error("pow2: exp\
ected non-negative exponent, got "+e);let n=r;for(;e-- >ut;)n*=n,n%=t;return n}function Th(r,e){if(r===ut)throw new Error("invert: expected non-zero number");if(e<=Ke)throw new Error("invert: expected\
 modulus > 1, got "+e);let t=De(r,e),n=e,s=ut,o=Ke;for(;t!==ut;){let a=n/t,c=n-t*a,f=s-o*a;n=t,t=c,s=o,o=f}if(n!==Ke)throw new Error("invert: does not exist");return De(s,e)}function Wf(r,e,t){let n=r;if(!n.eql(n.sqr(e),t))throw new Error("Cannot find square root")}function zf(r,e){if((r&Ke)===ut)throw new Error(e+": expected odd modulus, got "+r)}function Nh(r,e){let t=r,
n=(t.ORDER+Ke)/Kf,s=t.pow(e,n);return Wf(t,s,e),s}function ow(r,e){let t=r,n=(t.ORDER-_h)/Bh,s=t.mul(e,kn),o=t.pow(s,n),i=t.mul(e,o),a=t.mul(t.mul(i,kn),o),c=t.mul(i,t.sub(a,t.ONE));return Wf(t,c,e),c}
function iw(r){let e=Ci(r),t=Hh(r),n=t(e,e.neg(e.ONE)),s=t(e,n),o=t(e,e.neg(n)),i=(r+ew)/Ch;return((a,c)=>{let f=a,l=f.pow(c,i),u=f.mul(l,n),h=f.mul(l,s),d=f.mul(l,o),m=f.eql(f.sqr(u),c),g=f.eql(f.sqr(
h),c);l=f.cmov(l,u,m),u=f.cmov(d,h,g);let p=f.eql(f.sqr(u),c),w=f.cmov(l,u,p);return Wf(f,w,c),w})}function Hh(r){if(r<Lh)throw new Error("sqrt is not defined for small field");zf(r,"tonelliShanks");let e=r-
Ke,t=0;for(;e%kn===ut;)e/=kn,t++;let n=kn,s=Ci(r);for(;eo(s,n)===1;)if(n++>1e3)throw new Error("Cannot find square root: probably non-prime P");if(t===1)return Nh;let o=s.pow(n,e),i=(e+Ke)/kn;return function(c,f){
let l=c;if(l.is0(f))return f;if(eo(l,f)!==1)throw new Error("Cannot find square root");let u=t,h=l.mul(l.ONE,o),d=l.pow(f,e),m=l.pow(f,i);for(;!l.eql(d,l.ONE);){if(l.is0(d))throw new Error("Cannot fin\
d square root: probably non-prime P");let g=1,p=l.sqr(d);for(;!l.eql(p,l.ONE);)if(g++,p=l.sqr(p),g===u)throw new Error("Cannot find square root");let w=Ke<<BigInt(u-g-1),y=l.pow(h,w);u=g,h=l.sqr(y),d=
l.mul(d,h),m=l.mul(m,y)}return m}}function aw(r){return zf(r,"Fp.sqrt"),r%Kf===Lh?Nh:r%Bh===_h?ow:r%Ch===tw?iw(r):Hh(r)}var Ph=(r,e)=>(De(r,e)&Ke)===Ke,cw=["create","isValid","is0","neg","inv","sqrt",
"sqr","eql","add","sub","mul","pow","div","addN","subN","mulN","sqrN"];function is(r){if(Qr(r,"field"),typeof r.ORDER!="bigint")throw new TypeError('param "ORDER" is invalid: expected bigint, got '+typeof r.
ORDER);Qs(r.BYTES,"BYTES"),Qs(r.BITS,"BITS");for(let e of cw)bn(r[e],"field."+e);if(r.BYTES<1||r.BITS<1)throw new Error("invalid field: expected BYTES/BITS > 0");if(r.ORDER<=Ke)throw new Error("invali\
d field: expected ORDER > 1, got "+r.ORDER);return r}function Bi(r,e,t=!1){is(r),Ti(e,"nums"),Pt(t,"passZero");let n=r,s=new Array(e.length).fill(t?n.ZERO:void 0),o=e.reduce((a,c,f)=>n.is0(c)?a:(s[f]=a,n.mul(a,c)),n.ONE),i=n.inv(o);return e.reduceRight(
(a,c,f)=>n.is0(c)?a:(s[f]=n.mul(a,s[f]),n.mul(a,c)),i),s}function eo(r,e){is(r);let t=r;zf(t.ORDER,"FpLegendre");let n=(t.ORDER-Ke)/kn,s=t.pow(e,n),o=t.eql(s,t.ONE),i=t.eql(s,t.ZERO),a=t.eql(s,t.neg(t.ONE));if(!o&&!i&&!a)throw new Error("invalid Legendre sy\
mbol result");return o?1:i?0:-1}function fw(r,e){if(e!==void 0&&os(e),r<=ut)throw new Error("invalid n length: expected positive n, got "+r);if(e!==void 0&&e<1)throw new Error("invalid n length: expected positive bit length, got "+e);
let t=$f(r);if(e!==void 0&&e<t)throw new Error(`invalid n length: expected nBitLength (${e}) >= bitLen(n) (${t})`);let n=e!==void 0?e:t,s=Math.ceil(n/8);return{nBitLength:n,nByteLength:s}}var Ih=new WeakMap,
_i=class{ORDER;BITS;BYTES;isLE;ZERO=ut;ONE=Ke;_lengths;_mod;constructor(e,t={}){if(e<=Ke)throw new Error("invalid field: expected ORDER > 1, got "+e);let n;this.isLE=!1,Ut(t,{},{BITS:"number",sqrt:"fu\
nction",isLE:"boolean",allowedLengths:"object",modFromBytes:"boolean"});let s=Ce(t,"BITS"),o=Ce(t,"sqrt"),i=Ce(t,"isLE"),a=Ce(t,"allowedLengths"),c=Ce(t,"modFromBytes");typeof s=="number"&&(n=s),typeof o==
"function"&&Object.defineProperty(this,"sqrt",{value:o,enumerable:!0}),typeof i=="boolean"&&(this.isLE=i),a&&(this._lengths=Object.freeze(a.slice())),typeof c=="boolean"&&(this._mod=c);let{nBitLength:f,
nByteLength:l}=fw(e,n);if(l>2048)throw new Error("invalid field: expected ORDER of <= 2048 bytes");this.ORDER=e,this.BITS=f,this.BYTES=l,Object.freeze(this)}create(e){return De(e,this.ORDER)}isValid(e){
if(typeof e!="bigint")throw new TypeError("invalid field element: expected bigint, got "+typeof e);return ut<=e&&e<this.ORDER}is0(e){return e===ut}isValidNot0(e){return!this.is0(e)&&this.isValid(e)}isOdd(e){
return(e&Ke)===Ke}neg(e){return De(-e,this.ORDER)}eql(e,t){return e===t}sqr(e){return De(e*e,this.ORDER)}add(e,t){return De(e+t,this.ORDER)}sub(e,t){return De(e-t,this.ORDER)}mul(e,t){return De(e*t,this.
ORDER)}pow(e,t){return sw(e,t,this.ORDER)}div(e,t){return De(e*Th(t,this.ORDER),this.ORDER)}sqrN(e){return e*e}addN(e,t){return e+t}subN(e,t){return e-t}mulN(e,t){return e*t}inv(e){return Th(e,this.ORDER)}sqrt(e){
let t=Ih.get(this);return t||Ih.set(this,t=aw(this.ORDER)),t(this,e)}toBytes(e){return this.isLE?Li(e,this.BYTES):jf(e,this.BYTES)}fromBytes(e,t=!1){tt(e),Pt(t,"skipValidation");let{_lengths:n,BYTES:s,
isLE:o,ORDER:i,_mod:a}=this;if(n){if(e.length<1||!n.includes(e.length)||e.length>s)throw new Error("Field.fromBytes: expected "+n+" bytes, got "+e.length);let f=new Uint8Array(s);f.set(e,o?0:f.length-
e.length),e=f}if(e.length!==s)throw new Error("Field.fromBytes: expected "+s+" bytes, got "+e.length);let c=o?Ir(e):Ii(e);if(a&&(c=De(c,i)),!t&&!this.isValid(c))throw new Error("invalid field element:\
 outside of range 0..ORDER");return c}invertBatch(e){return Bi(this,e,!0)}cmov(e,t,n){return Pt(n,"condition"),n?t:e}};function Ci(r,e={}){return Object.freeze(_i.prototype),new _i(r,e)}var Xf=BigInt(0),to=BigInt(1),lw=BigInt(4),Vf=16,Uh=128,uw=5,Dh=2**31;function ro(r){let e=r;if(typeof e!="function")throw new TypeError('"Point" expected constructor, got type='+typeof r);bn(e.fromAffine,
"Point.fromAffine"),bn(e.fromBytes,"Point.fromBytes"),bn(e.fromHex,"Point.fromHex"),Qr(e.BASE,"Point.BASE"),Qr(e.ZERO,"Point.ZERO"),is(e.Fp),is(e.Fn)}function jh(r,e){ro(r),qh(e,r);let t=Bi(r.Fp,e.map(
n=>n.Z));return e.map((n,s)=>r.fromAffine(n.toAffine(t[s])))}function hw(r,e,t=1){if(os(r,"windowSize"),r<t||r>e)throw new RangeError("invalid window size, expected ["+t+".."+e+"], got W="+r)}function dw(r,e){
let t=r*(4*e+128);if(t>Dh)throw new RangeError("invalid window size: table would need ~"+Math.ceil(t/2**20)+" MiB, max "+Dh/2**20+" MiB")}function pw(r,e){if(r!==void 0){bn(r,"randomBytes");try{let t=r(
e);if(!Zs(t)||t.length!==e)return}catch{return}return r}}function qh(r,e){Ti(r,"points"),r.forEach((t,n)=>{if(!(t instanceof e))throw new Error("invalid point at index "+n)})}function mw(r,e,t){if(!Array.
isArray(r))throw new Error("array of scalars expected");r.forEach((n,s)=>{if(!(t===void 0?e.isValid(n):en(n)&&n<t))throw new Error("invalid scalar at index "+s)})}var $h=new WeakMap;function Gf(r){return $h.
get(r)||1}function gw(r,e){let t=r.double(),n=[r];for(let s=1;s<e;s++)n.push(n[s-1].add(t));return n}function ww(r,e){let t=2**e,n=t/2,s=BigInt(t-1),o=[];for(;r>Xf;){let i=0;r&to&&(i=Number(r&s),i>=n&&
(i-=t),r-=BigInt(i)),o.push(i),r>>=to}return o}function yw(r,e,t){let n=2**e,s=n/2,o=BigInt(n-1),i=BigInt(e),a=[];for(let c=0;c<t;c++){let f=Number(r&o);r>>=i,f>s&&(f-=n,r+=to),a.push(f)}if(r!==Xf)throw new Error(
"invalid wnaf");return a}function xw(r,e,t){let n=0;for(let o of t)n=Math.max(n,o.length);let s=r;for(let o=n-1;o>=0;o--){o!==n-1&&(s=s.double());for(let i=0;i<t.length;i++){let a=t[i][o];if(a){let c=e[i][Math.
abs(a)-1>>1];s=s.add(a<0?c.negate():c)}}}return s}var Ni=class{Point;BASE;ZERO;randomBytes;wnafPrecomputes=new WeakMap;baseCanBeBlinded;bits;constructor(e,t){ro(e),this.randomBytes=pw(t,Vf),this.Point=
e,this.BASE=e.BASE,this.ZERO=e.ZERO,this.bits=e.Fn.BITS}buildWnafTable(e,t,n){let s=Math.ceil(n/t)+1,o=2**(t-1),i=[],a=e;for(let c=0;c<s;c++){let f=a;for(let l=0;l<o;l++)i.push(f),f=f.add(a);a=i[i.length-
1].double()}return{W:t,bits:n,windows:s,comp:i}}wnafCachedCT(e,t){let{W:n,windows:s,comp:o}=e,i=2**(n-1),a=yw(t,n,s),c=this.ZERO,f=this.BASE;for(let l=0;l<s;l++){let u=a[l],h=l*i,d=Math.abs(u)-1,m=o[h];
for(let p=1;p<i;p++)m=p===d?o[h+p]:m;let g=m.negate();u===0?f=f.add(o[h]):c=c.add(u<0?g:m)}return{p:c,f}}getWnafPrecomputes(e,t,n,s){let o=this.wnafPrecomputes.get(t),i=o?.find(a=>a.W===e&&a.bits===n);
return i||(i=this.buildWnafTable(t,e,n),typeof s=="function"&&(i={...i,comp:s(i.comp)}),o||(o=[],this.wnafPrecomputes.set(t,o)),o.push(i)),i}assertPoint(e){if(!(e instanceof this.Point))throw new TypeError(
'"point" expected Point instance, got type='+typeof e)}validateMulInput(e,t){if(this.assertPoint(e),!qf(t,to,this.Point.Fn.ORDER))throw new Error("invalid scalar")}runCT(e,t,n,s){let o=Gf(e);return o===
1?this.fixedWindowCT(e,t,n):this.wnafCachedCT(this.getWnafPrecomputes(o,e,n,s),t)}mulCT(e,t,n){return this.validateMulInput(e,t),this.runCT(e,t,this.bits,n)}mulCTBlinded(e,t,n){if(this.validateMulInput(
e,t),this.randomBytes===void 0)throw new Error("randomBytes is required for scalar blinding");let s=this.Point.Fn.BITS+Uh,o=this.randomBytes(Vf);if(!Zs(o)||o.length!==Vf)throw new Error("randomBytes r\
eturned invalid byte array");o[0]=o[0]&63|128;let i=t+Ii(o)*this.Point.Fn.ORDER;return this.runCT(e,i,s,n)}fixedWindowCT(e,t,n){let s=uw,o=1<<s,i=Rh(s),a=new Array(o);a[0]=this.ZERO;for(let l=1;l<o;l++)
a[l]=a[l-1].add(e);let c=Math.ceil(n/s),f=this.ZERO;for(let l=c-1;l>=0;l--){if(l!==c-1)for(let d=0;d<s;d++)f=f.double();let u=Number(t>>BigInt(l*s)&i),h=a[0];for(let d=1;d<o;d++)h=d===u?a[d]:h;f=f.add(
h)}return{p:f,f}}shouldBlind(e,t){return this.randomBytes===void 0?!1:t===to?!0:e!==this.BASE?!1:(this.baseCanBeBlinded===void 0&&(this.baseCanBeBlinded=this.mulUnsafe(this.BASE,this.Point.Fn.ORDER).is0()),
this.baseCanBeBlinded)}mulSecret(e,t,n,s){return this.shouldBlind(e,n)?this.mulCTBlinded(e,t,s):this.mulCT(e,t,s)}mulUnsafe(e,t,n){if(this.assertPoint(e),!en(t))throw new Error("invalid scalar");let s=Gf(
e);if(s===1||t>=this.Point.Fn.ORDER)return bw(this.Point,[e],[t],!0);let o=this.getWnafPrecomputes(s,e,this.bits,n);return this.wnafCachedCT(o,t).p}setWindowSize(e,t){this.assertPoint(e),hw(t,this.bits);
let n=Math.ceil((this.bits+Uh)/t)+1;dw(n*2**(t-1),this.Point.Fp.BYTES),$h.set(e,t),this.wnafPrecomputes.delete(e)}hasWindowSize(e){return Gf(e)!==1}};function bw(r,e,t,n=!1){if(ro(r),qh(e,r),Pt(n,"all\
owOversized"),mw(t,r.Fn,n?r.Fn.ORDER**lw:void 0),e.length!==t.length)throw new Error("arrays of points and scalars must have equal length");let s=e.map(i=>gw(i,4)),o=t.map(i=>ww(i,4));return xw(r.ZERO,
s,o)}function Fh(r,e,t){if(e){if(e.ORDER!==r)throw new Error("Field.ORDER must match order: Fp == p, Fn == n");return is(e),e}else return Ci(r,{isLE:t})}function Kh(r,e,t={},n){if(r!=="weierstrass"&&r!=="e\
dwards")throw new Error('expected curve type "weierstrass" or "edwards"');if(n===void 0&&(n=r==="edwards"),!e||typeof e!="object")throw new Error(`expected valid ${r} CURVE object`);Ut(t);let s=r==="w\
eierstrass"?"b":"d",o={};for(let c of["p","n","h","Gx","Gy","a",s]){let f=Ce(e,c);f!==void 0&&(o[c]=f)}for(let c of["p","n","h"]){let f=o[c];if(!(en(f)&&f!==Xf))throw new Error(`CURVE.${c} must be pos\
itive bigint`)}let i=Fh(o.p,Ce(t,"Fp"),n),a=Fh(o.n,Ce(t,"Fn"),n);for(let c of["Gx","Gy","a",s])if(!i.isValid(o[c]))throw new Error(`CURVE.${c} must be valid field element of CURVE.Fp`);return e=Object.
freeze({...e,...o}),{CURVE:e,Fp:i,Fn:a}}function Hi(r,e){return function(n){let s=r(n);return{secretKey:s,publicKey:e(s)}}}var Pi=BigInt(0),no=BigInt(1),Ui=BigInt(2),vw=BigInt(4),Wh=BigInt(8);function kw(r,e,t,n){let s=r.sqr(t),o=r.sqr(n),i=r.add(r.mul(e.a,s),o),a=r.add(r.ONE,r.mul(e.d,r.mul(s,o)));return r.eql(i,a)}function zh(r,e={}){
Ut(e,{},{FpFnLE:"boolean"},"extraOpts");let t=e,n=Kh("edwards",r,t,Ce(t,"FpFnLE")),{Fp:s,Fn:o}=n,i=n.CURVE,{h:a}=i;if(eo(s,i.a)!==1)throw new Error("edwards: CURVE.a must be a square in Fp for complet\
e addition formulas");if(eo(s,i.d)!==-1)throw new Error("edwards: CURVE.d must be a non-square in Fp for complete addition formulas");Ut(t,{},{uvRatio:"function",randomBytes:"function"});let c=Ce(t,"r\
andomBytes")??Js,f=Ce(t,"uvRatio"),l=Ui<<BigInt(s.BYTES*8)-no;if(!s.isLE)throw new RangeError("edwards: Fp must be little-endian");if(s.ORDER>=l>>no)throw new RangeError("edwards: Fp needs a spare top\
 bit for the sign of x, use wider Fp");function u(b){if(!s.isOdd)throw new Error("Field does not have .isOdd()");return s.isOdd(b)}let h=f===void 0?(b,k)=>{try{return{isValid:!0,value:s.sqrt(s.div(b,k))}}catch{
return{isValid:!1,value:Pi}}}:f;if(!kw(s,i,i.Gx,i.Gy))throw new Error("bad curve params: generator point");let d=s.eql(i.a,s.neg(s.ONE))?b=>s.neg(b):s.eql(i.a,s.ONE)?b=>b:b=>s.mul(i.a,b);function m(b,k,S=!1){
let O=S?no:Pi;return vn("coordinate "+b,k,O,s.ORDER),k}function g(b){if(!(b instanceof p))throw new Error("EdwardsPoint expected")}class p{static BASE=new p(i.Gx,i.Gy,s.ONE,s.mul(i.Gx,i.Gy));static ZERO=new p(
s.ZERO,s.ONE,s.ONE,s.ZERO);static Fp=s;static Fn=o;X;Y;Z;T;constructor(k,S,O,U){this.X=m("x",k),this.Y=m("y",S),this.Z=m("z",O,!0),this.T=m("t",U),Object.freeze(this)}static CURVE(){return i}static fromAffine(k){
if(k instanceof p)throw new Error("extended point not allowed");let{x:S,y:O}=k||{};return m("x",S),m("y",O),new p(S,O,s.ONE,s.mul(S,O))}static fromBytes(k,S=!1){let O=s.BYTES,{a:U,d:T}=i;k=Yt(tt(k,O,"\
point")),Pt(S,"zip215");let Y=Yt(k),q=k[O-1];Y[O-1]=q&-129;let F=Ir(Y),J=S?l:s.ORDER;vn("point.y",F,Pi,J);let j=s.sqr(F),$=s.sub(j,s.ONE),G=s.sub(s.mulN(T,j),U),{isValid:A,value:C}=h($,G);if(!A)throw new RangeError(
"bad point: invalid y coordinate");let D=u(C),X=(q&128)!==0;if(!S&&s.is0(C)&&X)throw new RangeError("bad point: x=0 and x_0=1");return X!==D&&(C=s.neg(C)),p.fromAffine({x:C,y:S?s.create(F):F})}static fromHex(k,S=!1){
return p.fromBytes(Oh(k),S)}get x(){return this.toAffine().x}get y(){return this.toAffine().y}precompute(k=6,S=!0){return Pt(S,"isLazy"),y.setWindowSize(this,k),S||this.multiply(Ui),this}assertValidity(){
let k=this,{a:S,d:O}=i;if(k.is0())throw new RangeError("bad point: ZERO");let{X:U,Y:T,Z:Y,T:q}=k,F=s.sqr(U),J=s.sqr(T),j=s.sqr(Y),$=s.sqr(j),G=s.mul(F,S),A=s.mul(s.add(G,J),j),C=s.add($,s.mul(O,s.mul(
F,J)));if(!s.eql(A,C))throw new RangeError("bad point: equation left != right (1)");let D=s.mul(U,T),X=s.mul(Y,q);if(!s.eql(D,X))throw new RangeError("bad point: equation left != right (2)")}equals(k){
g(k);let{X:S,Y:O,Z:U}=this,{X:T,Y,Z:q}=k,F=s.mul(S,q),J=s.mul(T,U),j=s.mul(O,q),$=s.mul(Y,U);return s.eql(F,J)&&s.eql(j,$)}is0(){return this.equals(p.ZERO)}negate(){return new p(s.neg(this.X),this.Y,this.
Z,s.neg(this.T))}double(){let{X:k,Y:S,Z:O}=this,U=s.sqr(k),T=s.sqr(S),Y=s.mul(s.sqr(O),Ui),q=d(U),F=s.addN(k,S),J=s.sub(s.subN(s.sqr(F),U),T),j=s.addN(q,T),$=s.subN(j,Y),G=s.subN(q,T),A=s.mul(J,$),C=s.
mul(j,G),D=s.mul(J,G),X=s.mul($,j);return new p(A,C,X,D)}add(k){g(k);let{d:S}=i,{X:O,Y:U,Z:T,T:Y}=this,{X:q,Y:F,Z:J,T:j}=k,$=s.mul(O,q),G=s.mul(U,F),A=s.mul(s.mulN(Y,S),j),C=s.mul(T,J),D=s.sub(s.subN(
s.mulN(s.addN(O,U),s.addN(q,F)),$),G),X=s.subN(C,A),re=s.addN(C,A),oe=s.sub(G,d($)),ee=s.mul(D,X),ve=s.mul(re,oe),Be=s.mul(D,oe),Ie=s.mul(X,re);return new p(ee,ve,Ie,Be)}subtract(k){return g(k),this.add(
k.negate())}multiply(k){if(!o.isValidNot0(k))throw new RangeError("invalid scalar: expected 1 <= sc < curve.n");let{p:S,f:O}=y.mulSecret(this,k,a,w);return w([S,O])[0]}multiplyUnsafe(k){if(!o.isValid(
k))throw new RangeError("invalid scalar: expected 0 <= sc < curve.n");return k===Pi?p.ZERO:this.is0()||k===no?this:y.mulUnsafe(this,k,w)}isSmallOrder(){return this.clearCofactor().is0()}isTorsionFree(){
return y.mulUnsafe(this,i.n).is0()}toAffine(k){let S=this,O=k;if(O!=null&&typeof O!="bigint")throw new TypeError('"invertedZ" expected bigint, got type='+typeof O);let{X:U,Y:T,Z:Y}=S,q=S.is0();O==null&&
(O=q?s.create(Wh):s.inv(Y));let F=s.mul(U,O),J=s.mul(T,O),j=s.mul(Y,O);if(q)return{x:s.ZERO,y:s.ONE};if(!s.eql(j,s.ONE))throw new Error("invZ was invalid");return{x:F,y:J}}clearCofactor(){return a===no?
this:a===Ui?this.double():a===vw?this.double().double():a===Wh?this.double().double().double():this.multiplyUnsafe(a)}toBytes(){let{x:k,y:S}=this.toAffine(),O=s.toBytes(S);return O[O.length-1]|=u(k)?128:
0,O}toHex(){return Ah(this.toBytes())}toString(){return`<Point ${this.is0()?"ZERO":this.toHex()}>`}}let w=b=>jh(p,b),y=new Ni(p,c);return y.bits>=6&&p.BASE.precompute(6),Object.freeze(p.prototype),Object.
freeze(p),p}function Vh(r,e,t={}){if(ro(r),typeof e!="function")throw new Error('"hash" function param is required');let n=e,s=t;Ut(s,{},{adjustScalarBytes:"function",randomBytes:"function",domain:"function",prehash:"\
function",zip215:"boolean",mapToCurve:"function",toMontgomery:"function",toMontgomerySecret:"function"});let o=Ce(s,"prehash"),{BASE:i,Fp:a,Fn:c}=r;if(!c.isLE)throw new RangeError("eddsa: Fn must be l\
ittle-endian");let f=n.outputLen,l=2*a.BYTES;if(f!==void 0&&(Qs(f,"hash.outputLen"),f!==l))throw new Error(`hash.outputLen must be ${l}, got ${f}`);let u=Ce(s,"randomBytes")??Js,h=Ce(s,"toMontgomery"),
d=Ce(s,"toMontgomerySecret"),m=Ce(s,"adjustScalarBytes"),g=m===void 0?A=>A:m,p=Ce(s,"domain"),w=p===void 0?(A,C,D)=>{if(Pt(D,"phflag"),C.length||D)throw new Error("Contexts/pre-hash are not supported");
return A}:p;function y(A){return c.create(Ir(A))}function b(A){let C=F.secretKey;tt(A,F.secretKey,"secretKey");let D=tt(n(A),2*C,"hashedSecretKey"),X=g(D.slice(0,C)),re=D.slice(C,2*C),oe=y(X);return{head:X,
prefix:re,scalar:oe}}function k(A){let{head:C,prefix:D,scalar:X}=b(A),re=i.multiply(X),oe=re.toBytes();return{head:C,prefix:D,scalar:X,point:re,pointBytes:oe}}function S(A){return k(A).pointBytes}function O(A=Uint8Array.
of(),...C){let D=Ff(...C);return y(n(w(D,tt(A,void 0,"context"),!!o)))}function U(A,C,D={}){Ut(D,{},{},"options"),A=Yt(tt(A,void 0,"message"));let X=Ce(D,"context");X!==void 0&&(X=Yt(tt(X,void 0,"cont\
ext"))),o&&(A=o(A));let{prefix:re,scalar:oe,pointBytes:ee}=k(C),ve=O(X,re,A),Be=i.multiply(ve).toBytes(),Ie=O(X,Be,ee,A),Pe=c.create(ve+Ie*oe);if(!c.isValid(Pe))throw new Error("sign failed: invalid s");
let Ve=Ff(Be,c.toBytes(Pe));return tt(Ve,F.signature,"result")}let T={zip215:Ce(s,"zip215")};function Y(A,C,D,X=T){Ut(X);let re=Ce(X,"context"),oe=Ce(X,"zip215"),ee=oe===void 0?!!T.zip215:oe,ve=F.signature;
A=Yt(tt(A,ve,"signature")),C=tt(C,void 0,"message"),D=Yt(tt(D,F.publicKey,"publicKey")),ee!==void 0&&Pt(ee,"zip215"),w(Uint8Array.of(),re===void 0?Uint8Array.of():tt(re,void 0,"context"),!!o),o&&(C=o(
C));let Be=ve/2,Ie=A.subarray(0,Be),Pe=Ir(A.subarray(Be,ve)),Ve,ot,Qe;try{Ve=r.fromBytes(D,ee),ot=r.fromBytes(Ie,ee),Qe=i.multiplyUnsafe(Pe)}catch{return!1}if(!ee&&Ve.isSmallOrder())return!1;let Mt=O(
re,Ie,D,C);return ot.add(Ve.multiplyUnsafe(Mt)).subtract(Qe).clearCofactor().is0()}let q=a.BYTES,F={secretKey:q,publicKey:q,signature:2*q,seed:q};function J(A){return A=A===void 0?u(F.seed):A,tt(A,F.seed,
"seed")}function j(A){return Zs(A)&&A.length===F.secretKey}function $(A,C){C!==void 0&&Pt(C,"zip215");try{return!!r.fromBytes(A,C===void 0?T.zip215:C)}catch{return!1}}let G={getExtendedPublicKey:k,randomSecretKey:J,
isValidSecretKey:j,isValidPublicKey:$,toMontgomery(A){if(h===void 0)throw new Error("Montgomery conversion is not supported for this curve");return h(r.fromBytes(A))},toMontgomerySecret(A){if(d===void 0)
throw new Error("Montgomery conversion is not supported for this curve");return d(A)}};return Object.freeze(F),Object.freeze(G),Object.freeze({keygen:Hi(J,S),getPublicKey:S,sign:U,verify:Y,utils:G,Point:r,
lengths:F})}var En=BigInt(0),Ft=BigInt(1),Di=BigInt(2);function Gh(r,e){return r+e-(e>>Ft<<Ft)}function Ew(r){let e=BigInt(6)*r;return(t,n,s)=>{let o=n+s,a=((e+s-n)*t+n)%r;return{x_2:a,x_3:o-a}}}function Sw(r){Ut(r,{P:"bigint",type:"string",adjustScalarBytes:"function",powPminus2:"function"},{randomBytes:"function",scalarMultBase:"function"});let e=r;return Object.freeze({...e,P:e.P,type:e.type,
adjustScalarBytes:e.adjustScalarBytes,powPminus2:e.powPminus2,randomBytes:Ce(e,"randomBytes"),scalarMultBase:Ce(e,"scalarMultBase")})}function Xh(r){let e=Sw(r),{P:t,type:n,adjustScalarBytes:s,powPminus2:o,
randomBytes:i}=e,a=e.scalarMultBase,c=n==="x25519";if(!c&&n!=="x448")throw new Error("invalid type");let f=i===void 0?Js:i,l=c?255:448,u=Ew(t),h=c?32:56,d=BigInt(c?9:5),m=BigInt(c?121665:39081),g=c?Di**
BigInt(254):Di**BigInt(447),p=c?BigInt(8)*(Di**BigInt(251)-Ft):BigInt(4)*(Di**BigInt(445)-Ft),w=g+p+Ft,y=A=>De(A,t),b=k(d);function k(A){return Li(y(A),h)}function S(A){let C=Yt(tt(A,h,"uCoordinate"));
return c&&(C[31]&=127),y(Ir(C))}function O(A){return Ir(s(Yt(tt(A,h,"scalar"))))}let U=new Set(c?[En,Ft,t-Ft,BigInt("325606250916557431795983626356110631294008115727848805560023387167927233504"),BigInt(
"39382357235489614581723060781553021112529911719440698176882885853963445705823")]:[En,Ft,t-Ft]);function T(A,C){let D=S(C);if(U.has(D))throw new Error("invalid private or public key received");let X=J(
D,O(A));if(X===En)throw new Error("invalid private or public key received");return k(X)}function Y(A){if(a===void 0)return T(A,b);let C=O(A);vn("scalar",C,g,w);let D=y(a(C));if(D===En)throw new Error(
"invalid private or public key received");return k(D)}let q=Y,F=T;function J(A,C){vn("u",A,En,t),vn("scalar",C,g,w);let D=C,X=t+A,re=Ft,oe=En,ee=A,ve=Ft,Be=D^D>>Ft;for(let Ve=BigInt(l-1);Ve>=En;Ve--){
let ot=Gh(t,Be>>Ve);({x_2:re,x_3:ee}=u(ot,re,ee)),{x_2:oe,x_3:ve}=u(ot,oe,ve);let Qe=re+oe,Mt=y(Qe*Qe),Ar=re-oe,Kr=y(Ar*Ar),pn=Mt-Kr,Kn=ee+ve,Wn=ee-ve,zn=y(Wn*Qe),Vn=y(Kn*Ar),Gn=zn+Vn,Xn=zn-Vn;ee=y(Gn*
Gn),ve=y(X*y(Xn*Xn)),re=y(Mt*Kr),oe=y(pn*(Mt+y(m*pn)))}let Ie=Gh(t,D);({x_2:re,x_3:ee}=u(Ie,re,ee)),{x_2:oe,x_3:ve}=u(Ie,oe,ve);let Pe=o(oe);return y(re*Pe)}let j={secretKey:h,publicKey:h,seed:h},$=A=>(A=
A===void 0?f(h):A,tt(A,j.seed,"seed"),A),G={randomSecretKey:$};return Object.freeze(j),Object.freeze(G),Object.freeze({keygen:Hi($,q),getSharedSecret:F,getPublicKey:q,scalarMult:T,scalarMultBase:Y,utils:G,
GuBytes:b.slice(),lengths:j})}var Yh=BigInt(0),Yf=BigInt(1),Zh=BigInt(2),Aw=BigInt(3),Ow=BigInt(5),Mw=BigInt(8),Fi=BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed"),Rw={p:Fi,n:BigInt("0x10000000000000000\
00000000000000014def9dea2f79cd65812631a5cf5d3ed"),h:Mw,a:BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffec"),d:BigInt("0x52036cee2b6ffe738cc740797779e89800700a4d4141d8ab75eb4d\
ca135978a3"),Gx:BigInt("0x216936d3cd6e53fec0a4e231fdd6dc5c692cc7609525a7b2c9562d608f25d51a"),Gy:BigInt("0x6666666666666666666666666666666666666666666666666666666666666658")};function ed(r){let e=BigInt(
10),t=BigInt(20),n=BigInt(40),s=BigInt(80),o=Fi,a=r*r%o*r%o,c=Dt(a,Zh,o)*a%o,f=Dt(c,Yf,o)*r%o,l=Dt(f,Ow,o)*f%o,u=Dt(l,e,o)*l%o,h=Dt(u,t,o)*u%o,d=Dt(h,n,o)*h%o,m=Dt(d,s,o)*d%o,g=Dt(m,s,o)*d%o,p=Dt(g,e,
o)*l%o;return{pow_p_5_8:Dt(p,Zh,o)*r%o,b2:a}}function Zf(r){return r[0]&=248,r[31]&=127,r[31]|=64,r}var Jh=BigInt("19681161376707505956807079304988542015446066515923890162744021073123829784752");function Tw(r,e){
let t=Fi,n=De(e*e*e,t),s=De(n*n*e,t),o=ed(r*s).pow_p_5_8,i=De(r*n*o,t),a=De(e*i*i,t),c=i,f=De(i*Jh,t),l=a===r,u=a===De(-r,t),h=a===De(-r*Jh,t);return l&&(i=c),(u||h)&&(i=f),Ph(i,t)&&(i=De(-i,t)),{isValid:l||
u,value:i}}var so=zh(Rw,{uvRatio:Tw}),Qh=so.Fp;function Iw(r){let{y:e}=r;return Qh.toBytes(Qh.div(Yf+e,Yf-e))}function Lw(r){let e=so.Fp.BYTES;return Ct(r,e),Zf(uf(r.subarray(0,e))).slice(0,e)}function _w(r){return Vh(so,uf,Object.assign({adjustScalarBytes:Zf,toMontgomery:Iw,toMontgomerySecret:Lw,zip215:!0},r))}var Sn=_w({});var td=(()=>{let r=Fi,e=t=>{let{pow_p_5_8:n,b2:s}=ed(t);return De(Dt(n,Aw,r)*s,r)};return Xh({P:r,type:"x25519",powPminus2:e,adjustScalarBytes:Zf,scalarMultBase:t=>{let n=De(t,so.Fn.ORDER);if(n===Yh)return Yh;
let s=so.BASE.multiply(n);return De((s.Z+s.Y)*e(De(s.Z-s.Y,r)),r)}})})();var rd=Object.freeze(["0100000000000000000000000000000000000000000000000000000000000000","c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a","0000000000000000000000000000000000000000000\
000000000000000000080","26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05","ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f","26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3\
c63339b13802886d53fc85","0000000000000000000000000000000000000000000000000000000000000000","c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac03fa"]);var Bw=lr("guildhall\0"),Cw=qe("302e020100300506032b657004220420");function nd(r){return`${r.slice(0,62)}${Number.parseInt(r.slice(62),16)&127}`.toLowerCase()}var Nw=new Set([...rd,`ed${"ff".repeat(31)}`,
`ee${"ff".repeat(31)}`].map(nd));function sd(r){return Nw.has(nd(r))}function Jf(r){return Rt(Bw,qe(r))}function Zt(r){return Ge(Yn(r))}var bt=class{#e;#t;public;constructor(e=Zt(32)){this.#e=qe(e.trim());
let t=Rt(Cw,Ct(this.#e,32));this.#t=ts?.createPrivateKey({key:t,format:"der",type:"pkcs8"});let n=this.#t?.export({format:"jwk"}).x;this.public=Ge(n?Buffer.from(n,"base64url"):Sn.getPublicKey(this.#e))}exportSeed(){
return Ge(this.#e)}sign(e){let t=Jf(e);return Ge((this.#t&&ts?.sign(null,t,this.#t))??Sn.sign(t,this.#e))}signed(e,t){return{value:t,signature:this.sign(e(t))}}};function St(r,e,t){if(sd(r))return!1;let[
n,s,o]=[qe(r),Jf(e),qe(t)];try{let i=()=>({kty:"OKP",crv:"Ed25519",x:Buffer.from(n).toString("base64url")});return ts?.verify(null,s,{key:i(),format:"jwk"},o)?!0:Sn.verify(o,s,n,{zip215:!0})}catch{return!1}}
async function ji(r){let e=new Map,t=async([s,o,i])=>{let{subtle:a}=globalThis.crypto;e.has(s)||e.set(s,a.importKey("raw",qe(s),"Ed25519",!1,["verify"]));let c=await e.get(s);return!sd(s)&&a.verify("E\
d25519",c,qe(i),Jf(o))},n=await Promise.all(r.map(s=>t(s).catch(()=>!1)));return r.every((s,o)=>n[o]||St(...s))}function vt(r,e,{value:t,signature:n}){return St(r,e(t),n)}var Qf=200,Hw=2048,qi=20,$i=R({stream:Wr(8),next:N,time:I});function Lr(...r){let e=r.flat().sort((n,s)=>Number(n.next-s.next)||n.time-s.time);return[...new Map(e.map(n=>[n.stream,n])).values()].sort(
(n,s)=>s.time-n.time||(n.stream<s.stream?-1:1)).slice(0,Hw)}function An(r){return r.slice(0,16)}function el(r,e){let t=Lr(e,r).slice(0,Qf);return t.every(n=>r.includes(n))?null:t}function od(r){let e=new Uint8Array(
Qf*qi);for(let[t,n]of r.entries())e.set(ne($i,n),t*qi);return e}function id(r){return Array.from({length:Qf},(t,n)=>Ue($i,r.subarray(n*qi,(n+1)*qi))).filter(({next:t})=>t>0n)}function ad(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}var Ki=r=>r?`"${r}" `:"";function as(r,e=""){if(typeof r!="number")throw new TypeError(Ki(e)+"expected number, got "+typeof r);if(!Number.isSafeInteger(r)||r<0)throw new RangeError(Ki(e)+"expected integer >= 0, got "+r);return r}function cd(r,e=""){if(typeof r!="boolean")throw new TypeError(Ki(e)+"expected boolean, got type="+typeof r);return r}function oo(r,e,t=""){if(ad(r)&&(e===void 0||r.length===e))return r;e!==void 0&&as(
e,"length");let n=ad(r),s=e!==void 0?` of length ${e}`:"",o=n?`length=${r.length}`:`type=${typeof r}`,i=Ki(t)+"expected Uint8Array"+s+", got "+o;throw n?new RangeError(i):new TypeError(i)}function tl(r,e=!0){if(e!==!0&&e!==!1)throw new TypeError('"checkFinished" expected boolean, got type='+typeof e);if(r.destroyed)throw new Error("hash was destroyed");if(e&&r.finished)throw new Error(
"digest() was already called")}function fd(r,e){oo(r,void 0,"output");let t=e.outputLen;if(!(r.length>=t))throw new RangeError('"output" expected length >= '+t)}function rl(r){return new DataView(r.buffer,r.byteOffset,r.byteLength)}function ld(r,e,t,n=!1){let s=Uint8Array.prototype,o=Object.getPrototypeOf,i=ArrayBuffer.isView,a=Object.prototype.hasOwnProperty,c=Object.getOwnPropertyDescriptor(o(s),Symbol.toStringTag).get;return Object.
freeze(Object.assign((l,u)=>n&&u!==void 0||!i(l)||o(l)!==s||c.call(l)!=="Uint8Array"||a.call(l,"length")||a.call(l,"buffer")||a.call(l,"byteOffset")||a.call(l,"byteLength")||l.length>e?r(l,u):t(l,l.length),
r))}function Pw(r,e,t){let n=e(void 0);return r.outputLen=n.outputLen,r.blockLen=n.blockLen,r.canXOF=n.canXOF,r.create=s=>e(s),t&&Object.assign(r,t),Object.freeze(r)}function ud(r,e){return Pw((n,s)=>{
let o=r(s);try{return o.update(n).digest()}catch(i){throw o.destroy(),i}},r,e)}var hd=r=>({oid:Uint8Array.from([6,9,96,134,72,1,101,3,4,2,r])});var Uw=r=>r/2**32|0,Dw=r=>r>>>0;function dd(r,e,t,n){let s=Uw(t),o=Dw(t);r.setUint32(e,n?o:s,n),r.setUint32(e+4,n?s:o,n)}var Wi=class{blockLen;outputLen;canXOF=!1;padOffset;isLE;buffer;view;finished=!1;length=0;pos=0;destroyed=!1;constructor(e,t,n,s){as(e,"blockLen"),as(t,"outputLen"),as(n,"padOffset"),cd(s,"isLE"),this.
blockLen=e,this.outputLen=t,this.padOffset=n,this.isLE=s,this.buffer=new Uint8Array(e),this.view=rl(this.buffer)}update(e){tl(this),oo(e);let{view:t,buffer:n,blockLen:s}=this,o=e.length,i=!1;for(let a=0;a<
o;){let c=Math.min(s-this.pos,o-a);if(c===s){if(o-a<2*s&&e.byteLength-a>=s){n.set(o===s?e:e.subarray(a,a+s)),this.process(t,0),n.fill(0),a+=s,i=!0;continue}let f=rl(e);for(;s<=o-a;a+=s)this.process(f,
a);i=!0;continue}n.set(a===0&&c===o?e:e.subarray(a,a+c),this.pos),this.pos+=c,a+=c,this.pos===s&&(this.process(t,0),this.pos=0,i=!0)}return this.length+=e.length,i&&this.roundClean(),this}digestInto(e){
tl(this),fd(e,this),this.finished=!0;let{buffer:t,view:n,blockLen:s,isLE:o}=this,{pos:i}=this;t[i++]=128,t.fill(0,i),this.padOffset>s-i&&(this.process(n,0),t.fill(0)),dd(n,s-8,this.length*8,o),this.process(
n,0),this.roundClean();let a=this.outputLen,c=a/4,f=this.get();if(a%4||c>f.length)throw new Error("invalid outputLen");for(let l=0,u=0;l<c;l++,u+=4){let h=f[l];o?(e[u]=h,e[u+1]=h>>>8,e[u+2]=h>>>16,e[u+
3]=h>>>24):(e[u]=h>>>24,e[u+1]=h>>>16,e[u+2]=h>>>8,e[u+3]=h)}}digest(){let{buffer:e,outputLen:t}=this;this.digestInto(e);let n=e.slice(0,t);return this.destroy(),n}_cloneIntoMeta(e){let{buffer:t,length:n,
finished:s,destroyed:o,pos:i}=this;return e.destroyed=o,e.finished=s,e.length=n,e.pos=i,i&&e.buffer.set(t),e}clone(){return this._cloneInto()}};function nl(r,e,t){let n=0;for(let s=2,o=0;o<r.length;s++){
let i=2;for(;s%i;)i++;if(i===s){let a=e(s)%1*4294967296|0;r[o++]=a,n=(n<<5)-n+a|0}}if(n!==t)throw new Error("invalid SHA2 constants");return r}var sl=nl(new Uint32Array(8),Math.sqrt,-1516613119);var pd=nl(new Int32Array(64),Math.cbrt,-366505483),zi=new Int32Array(new ArrayBuffer(64)),ol=!1;function Fw(r,e,t){r[e]=t>>>24,r[e+1]=t>>>16,r[e+2]=t>>>8,r[e+3]=t}var jw=new Int32Array(8);function md(r,e){
let t=r[0],n=r[1],s=r[2],o=r[3],i=r[4],a=r[5],c=r[6],f=r[7],l=0,u=0;for(let h=0;h<64;h+=2){let d=h&15,m=e[d];if(h>=16){let w=e[d+1&15],y=e[d+14&15];m=(m+((w>>>7|w<<25)^(w>>>18|w<<14)^w>>>3)|0)+(e[d+9&
15]+((y>>>17|y<<15)^(y>>>19|y<<13)^y>>>10)|0)|0,e[d]=m}l=((f+pd[h]|0)+m|0)+(c^i&(a^c))|0,l=l+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|
0,f=c,c=a,a=i,i=o+l|0,o=s,s=n,n=t,t=l+u|0;let g=h+1&15,p=e[g];if(h>=16){let w=e[g+1&15],y=e[g+14&15];p=(p+((w>>>7|w<<25)^(w>>>18|w<<14)^w>>>3)|0)+(e[g+9&15]+((y>>>17|y<<15)^(y>>>19|y<<13)^y>>>10)|0)|0,
e[g]=p}l=((f+pd[h+1]|0)+p|0)+(c^i&(a^c))|0,l=l+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|0,f=c,c=a,a=i,i=o+l|0,o=s,s=n,n=t,t=l+u|0}r[0]=
t+r[0]|0,r[1]=n+r[1]|0,r[2]=s+r[2]|0,r[3]=o+r[3]|0,r[4]=i+r[4]|0,r[5]=a+r[5]|0,r[6]=c+r[6]|0,r[7]=f+r[7]|0}function qw(r,e,t,n,s,o){o.set(t);for(let a=0;;a+=64){let c=Math.min(64,Math.max(0,e-a)),f=0;
for(;f+4<=c;f+=4){let d=a+f;s[f>>>2]=r[d]<<24|r[d+1]<<16|r[d+2]<<8|r[d+3]}for(let d=f>>>2;d<16;d++)s[d]=0;let l=0,u=24;for(;f<c;f++,u-=8)l|=r[a+f]<<u;e>=a&&c<64&&(s[f>>>2]=l|128<<u);let h=e-a<56;if(h&&
(s[15]=e*8),md(o,s),h)break}let i=new Uint8Array(n);for(let a=0;a<n;a+=4)Fw(i,a,o[a>>>2]);return i}function $w(r,e,t,n){let s=!ol,o=s?zi:new Int32Array(16),i=s?jw:new Int32Array(8);s&&(ol=!0);try{return qw(
r,e,t,n,o,i)}finally{for(let a=0;a<16;a++)o[a]=0;for(let a=0;a<8;a++)i[a]=0;s&&(ol=!1)}}function Kw(r,e){let t=r.outputLen;return ld(r,119,(n,s)=>$w(n,s,e,t))}var il=class extends Wi{S;constructor(e,t){
super(64,e,8,!1);let n=new Int32Array(8);n.set(t),this.S=n}get(){return this.S}_cloneInto(e){return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let n=0;n<16;n++,t+=
4)zi[n]=e.getInt32(t,!1);md(this.S,zi)}roundClean(){for(let e=0;e<16;e++)zi[e]=0}destroy(){this.destroyed=!0,this.buffer.fill(0);for(let e=0;e<8;e++)this.S[e]=0}},al=class extends il{constructor(){super(
32,sl)}};var gd=Kw(ud(()=>new al,hd(1)),sl);var Ww=r=>r[0]==="\u3042\u3044\u3053\u304F\u3057\u3093";function wd(r){for(let e=0;e<r.length;e++){let t=r.charCodeAt(e);if(t>=55296&&t<=56319){if(e+1>=r.length)return!1;let n=r.charCodeAt(++e);if(n<56320||
n>57343)return!1}else if(t>=56320&&t<=57343)return!1}return!0}function zw(r){if(typeof r!="string")throw new TypeError("invalid mnemonic type: "+typeof r);if(!wd(r))throw new TypeError("expected well-\
formed Unicode string");return r.normalize("NFKD")}function Vw(r){let e=zw(r),t=e.split(" ");if(![12,15,18,21,24].includes(t.length))throw new Error("Invalid mnemonic");return{nfkd:e,words:t}}function yd(r){
if(oo(r),![16,20,24,28,32].includes(r.length))throw new RangeError("invalid entropy length")}var xd=r=>{let e=8-r.length/4;return gd(r)[0]>>e<<e};function bd(r){if(!Array.isArray(r)||r.length!==2048||typeof r[0]!="string")throw new TypeError("Wordlist: expected array of 2048 strings");r.forEach(
e=>{if(typeof e!="string")throw new TypeError("wordlist: non-string element: "+e);if(!wd(e))throw new TypeError("wordlist: expected well-formed Unicode string")})}function Gw(r,e){bd(e);let t=new Uint8Array(
r.length+1);t.set(r),t[r.length]=xd(r);let n=[],s=0,o=0;for(let i of t)s=s<<8|i,o+=8,o>=11&&(o-=11,n.push(e[s>>>o&2047]),s&=(1<<o)-1);return n}function Xw(r,e){bd(e);let t=r.length/3*4,n=new Uint8Array(
t+1),s=0,o=0,i=0;for(let c of r){let f=e.indexOf(c);if(f===-1)throw new Error("Unknown word: "+c);for(s=s<<11|f,o+=11;o>=8;)o-=8,n[i++]=s>>>o&255;s&=(1<<o)-1}o>0&&(n[i]=s<<8-o);let a=n.subarray(0,t);if(n[t]!==
xd(a))throw new Error("Invalid checksum");return Uint8Array.from(a)}function cl(r,e){let{words:t}=Vw(r),n=Xw(t,e);return yd(n),n}function vd(r,e){return yd(r),Gw(r,e).join(Ww(e)?"\u3000":" ")}function kd(r,e){
try{cl(r,e)}catch{return!1}return!0}var io=Object.freeze(`abandon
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
`));var ao=12,Yw=4,Zw=/\u00ad|\u200c|\u200d|\u2060/g;function Vi(r){return(r.match(/[a-zA-Z]+/g)??[]).map(e=>e.toLowerCase())}function Ed(r){return io.find(e=>e===r||r.length>=Yw&&e.startsWith(r))}function Jw(r){
return r.split(/[\r\n]/).map(t=>t.slice(t.lastIndexOf(":")+1)).filter(t=>Vi(t).length>0&&Vi(t).every(Ed)).join(`
`)}var cs=class extends Error{name="PhraseError"},gr=class r{#e;constructor(e){this.#e=Ge(e)}static random(e){return new r(Yn(16).map((t,n)=>n<15?t:t&-2|Number(e)))}static parse(e){let t=e.normalize("\
NFKD").replace(Zw,""),n=Vi(t).length,s=n>ao?Jw(t):t,o=Vi(s);if(o.length!==ao)throw new cs(`a recovery phrase has ${ao} words, and this has ${n}`);let i=(s.match(/[0-9]+/g)??[]).map(Number),a=o.flatMap(
(f,l)=>o[i.indexOf(l+1)]??[]),c=(i.length===ao&&a.length===ao?a:o).map((f,l)=>{let u=Ed(f);if(!u)throw new cs(`word ${l+1} is not one that a recovery phrase can have; check its spelling`);return u});if(!kd(
c.join(" "),io))throw new cs("a word of the recovery phrase is wrong, or two have changed places");return new r(cl(c.join(" "),io))}words(){return vd(qe(this.#e),io)}get isAdded(){return Number.parseInt(
this.#e.slice(-1),16)%2===1}recovery(){return new bt(v.recoverySeed(this.#e))}signing(e){return new bt(v.signingSeed([this.#e,e]))}};var Sd=R({first:E,signing:E,certificate:P(Ht),escrow:P(bf)}),Qw={NeedsPhrase:"this takes your recovery key; give your recovery phrase",OtherPhrase:"that is not this user's recovery phrase; check the w\
ords, and whose they are",NeedsHome:"this phrase was added to an earlier key, which your home keeps; name your home",NoAccount:"that home has no account for this phrase; check the words and the home",
OtherRecovery:"you have a recovery key already; it cannot be changed",Outdated:"your home knows a later key of yours, or another recovery key; restore this device from your phrase",Exhausted:"the key \
has been replaced too often; make a new identity"},ft=class extends Error{failure;name="KeyError";constructor(e){super(Qw[e]),this.failure=e}};function Gi(r){return kh(qe(v.sealingKey(r.exportSeed())),
new Uint8Array(12))}function Ad(r,e,t){return{number:e,bytes:Gi(t).encrypt(ne(xf,r))}}function Od({bytes:r},e){try{return[Ue(xf,Gi(e).decrypt(r))]}catch{return[]}}var Jt=class r{phrase;#e;#t;first;public;certificate;constructor(e,t){
this.phrase=t,this.#e=e,this.first=new bt(e.first),this.#t=e.signing===e.first?this.first:new bt(e.signing),this.public=this.first.public,this.certificate=e.certificate}static generate(){return r.restore(
gr.random(!1),null)}static import(e){let t=e.trim(),n=t.length===64;return new r(n?{first:t,signing:t,certificate:null,escrow:null}:Ue(Sd,qe(t)),null)}static restore(e,t){let n=e.recovery(),s=t?.notes.
flatMap(a=>Od(a,n)).find(a=>a.kind==="First"),o=e.isAdded?s&&new bt(s.value):e.signing(0);if(!o)throw new ft(t?"NoAccount":"NeedsHome");let i=r.of(o,e,t?.certificate.number??0);if(t&&t.certificate.signature!==
i.certificate?.signature)throw new ft("NoAccount");return i}static of(e,t,n){let[s,o,i]=[e.public,t.recovery(),n===0?e:t.signing(n)],a={recovery:o.public,appointment:e.sign(v.appointment([s,o.public])),
number:n,key:i.public,signature:o.sign(v.certificate({user:s,number:n,key:i.public}))},c=t.isAdded?Ad({kind:"First",value:e.exportSeed()},null,o):null;return new r({first:e.exportSeed(),signing:i.exportSeed(),
certificate:a,escrow:c},t)}export(){return Ge(ne(Sd,this.#e))}withRecovery(){if(this.certificate)throw new ft("OtherRecovery");return r.of(this.first,gr.random(!0),0)}unlocked(e){if(e.recovery().public!==
this.certificate?.recovery)throw new ft("OtherPhrase");return new r(this.#e,e)}replacement(e){if(!this.phrase)throw new ft("NeedsPhrase");let t=Math.max(e,this.keys.number)+1;if(t>=2**32)throw new ft(
"Exhausted");return r.of(this.first,this.phrase,t)}get keys(){let{certificate:e}=this;return{recovery:e&&v.appointment([this.public,e.recovery]).slice(0,32),number:e?.number??0}}get credential(){return this.
certificate?.number?this.certificate:null}signerOf({kind:e},t){if(this.credential)return{kind:"Certified",value:this.credential};let n=t&&(e==="Create"||e==="Join")&&this.keys.recovery;return n?{kind:"\
Appointing",value:n}:{kind:"First"}}sign(e){return this.#t.sign(e)}signed(e,t){return this.#t.signed(e,t)}vault(e){let{certificate:t,escrow:n}=this.#e;if(!t)return null;let s=e.map(o=>Ad(o,t.number,this.#t));
return{user:this.public,certificate:t,notes:n?[n,...s]:s,groups:[],markers:null}}sealMarkers(e){return Gi(this.#t).encrypt(od(e))}openMarkers(e){try{return id(Gi(this.#t).decrypt(e))}catch{return[]}}open(e){
return e.notes.flatMap(t=>{let n=t.number===0?this.first:t.number&&this.phrase?.signing(t.number);return n?Od(t,n):[]})}};var M={vaultNotes:1024,noteBytes:512,frameBytes:48<<20,deadlineS:300,bodyBytes:61440,format1BodyBytes:32768,labelBytes:64,streamNameBytes:200,valueBytes:1024,keys:128,keysBytes:8192,purgeRanges:256,purgePositions:1024,
slowS:86400,entries:256,offers:256,pageOthers:64,namedUsers:1024,pagesWeight:2<<20,slots:4096,ownSlots:1024,records:1024,overruledBytes:16384,handedRecords:32,mandateHeads:4096,mandateStatements:64,mandateHomes:4,
hints:8,addresses:8,addressBytes:255,pasteBytes:65536,firstStatusMs:150,statusPeriodMs:1e3,idleStatusPeriodMs:3e4,idleStatusRepeatMs:6e3};function Ze(r,e){return r.length<=e&&lr(r).length<=e}function fs(r,e=Zn){
let t=e===ur?M.format1BodyBytes:M.bodyBytes;switch(r.kind){case"Message":return Ze(r.content_type,M.labelBytes)&&r.body.length<=t;case"Create":return Ze(r.name,M.streamNameBytes)&&Ze(r.profile.name,M.
labelBytes);case"Join":return Ze(r.profile.name,M.labelBytes);case"SetProfile":return Ze(r.value.name,M.labelBytes);case"SetName":return Ze(r.value,M.labelBytes);case"Set":return ey(r.value);case"Purg\
e":return r.ranges.length<=M.purgeRanges;default:return!0}}function ey(r){switch(r.kind){case"Name":return Ze(r.value,M.streamNameBytes);case"Topic":return Ze(r.value,M.valueBytes);case"Rule":return r.
value.kind!=="SlowS"||r.value.value<=M.slowS;case"Key":return Ze(r.name,M.labelBytes)&&(r.value?.length??0)<=M.valueBytes;default:return!0}}function Md(r){let e=[...r].reduce((t,[n,s])=>t+lr(n).length+
s.length,0);return r.size<=M.keys&&e<=M.keysBytes}var ty=r=>Object.freeze(r());function ry(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}function ny(r){if(!ry(
r))throw new TypeError("Uint8Array expected")}function sy(r,e){if(typeof e!="string")throw new TypeError(`${r}: string expected`);return!0}function oy(r,e="number"){if(typeof r!="number")throw new TypeError(`${e}: expected number, got ${typeof r}`);
if(!Number.isSafeInteger(r))throw new RangeError(`${e}: expected safe integer, got ${r}`)}function iy(...r){let e=o=>o,t=(o,i)=>a=>o(i(a)),n=r.map(o=>o.encode).reduceRight(t,e),s=r.map(o=>o.decode).reduce(t,e);return{encode:n,decode:s}}function ay(...r){return iy(...r)}var cy=(()=>{let r=[];for(let e=0;e<40;e++)r.push(2**e);return r})();var Rd=(()=>{try{let r=new TextDecoder;return r.decode(Uint8Array.of(65,48,43,127))==="A0+\x7F"?r:void 0}catch{return}})(),fl=8192;function fy(r){let e=r.length;if(Rd!==void 0&&e>=12)return Rd.decode(
r);if(e<=fl)return String.fromCharCode.apply(null,r);let t="";for(let n=0;n<e;n+=fl)t+=String.fromCharCode.apply(null,r.subarray(n,n+fl));return t}function ly(r){if(oy(r),r<=0||r>8)throw new RangeError(
"radix2: bits should be in (0..8]");let e=cy[r]-1;return{encode:t=>{ny(t);let n=t.length,s=new Uint8Array(Math.ceil(n*8/r)),o=0,i=0,a=0;for(let c=0;c<n;)for(c+2<n?(o=o<<24|t[c]<<16|t[c+1]<<8|t[c+2],i+=
24,c+=3):(o=(o<<8|t[c])&65535,i+=8,c++);i-=r,s[a++]=o>>i&e,!(i<r););return i>0&&(s[a]=o<<r-i&e),s},decode:t=>{let n=t.length,s=new Uint8Array(Math.floor(n*r/8)),o=0,i=0,a=0;for(let c=0;c<n;c++)for(o=(o<<
r|t[c])&65535,i+=r;i>=8;i-=8)s[a++]=o>>i-8&255;if(o=o<<8-i&255,i>=r)throw new Error("Excess padding");if(o>0)throw new Error(`Non-zero padding: ${o}`);return s}}}function uy(r,e){let t=r.length;if(t>128)
throw new Error("alphabet: max 128 letters");let n=new Uint8Array(t),s=new Int8Array(128).fill(-1);for(let o=0;o<t;o++){let i=r.charCodeAt(o);if(r.codePointAt(o)!==i||i>127)throw new Error("alphabet: \
single-char ASCII letters only");n[o]=i,s[i]=o}if(e!==void 0)for(let o of Object.keys(e)){let i=o.charCodeAt(0),a=s[e[o].charCodeAt(0)];if(o.length!==1||i>127||a===void 0||a===-1)throw new Error(`alph\
abet: invalid alias ${o}`);s[i]=a}return{encode:o=>{let i=new Uint8Array(o.length);for(let a=0;a<o.length;a++){let c=o[a],f=n[c];if(f===void 0)throw new Error(`alphabet.encode: invalid digit ${c}`);i[a]=
f}return fy(i)},decode:o=>{sy("decode",o);let i=o.length,a=new Uint8Array(i);for(let c=0;c<i;c++){let f=o.charCodeAt(c),l=f<128?s[f]:-1;if(l===-1)throw new Error(`Unknown letter "${o[c]}". Allowed: ${r}`);
a[c]=l}return a}}}var ls=ty(()=>ay(ly(6),uy("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_")));var hy=R({group:E,tenure:I,hints:L(Xe),invites:L(we(E,E))}),Td=we(dt,hy),dy=[1,2,3],Xi="guildhall:",Id=4,py={Scheme:`this is not an invite: an invite starts with "${Xi}"`,Damaged:"this invite is cut s\
hort or mistyped: copy it again",Version:"this invite is for another version of Guildhall",TooLarge:"this invite is beyond the limits of one"},_r=class extends Error{failure;name="LinkError";constructor(e){
super(py[e]),this.failure=e}};function Ld(r){return ls.encode(Rt(r,qe(v.link(r)).subarray(0,Id)))}function Yi(r){let{last:e,web:t=null}=r,n=e?[ne(E,e),...t===null?[]:[ne(ge,t)]]:[];return Xi+Ld(Rt(ne(
Td,[1+n.length,r]),...n))}function tn(r){if(!Ze(r,M.pasteBytes))throw new _r("TooLarge");let e=r.split(new RegExp(Xi,"i"));if(e.length<2)throw new _r("Scheme");for(let t of e.slice(1).reverse()){let n=my(
t);if(n)return n}throw new _r("Damaged")}function my(r){let e=r.replace(/[^\w-]/g,""),n=ls.decode(e.padEnd(4*Math.ceil(e.length/4),"A")).subarray(0,Math.floor(e.length*6/8)),s=n.subarray(0,-Id);if(s.length>
0&&!dy.includes(s[0]??0)&&Ld(s)===e)throw new _r("Version");let o=gy(n);if(!o||!(Xi+e).startsWith(Yi(o)))return null;if(o.hints.length>M.hints||!o.hints.every(Qt)||o.invites.length>M.entries)throw new _r(
"TooLarge");if(!Ze(o.web??"",M.addressBytes))throw new _r("TooLarge");return o}function gy(r){try{let e=new Nt(r),[t,n]=Td.read(e);return{...n,last:t===1?null:E.read(e),web:t<3?null:ge.read(e)}}catch{
return null}}function wy(r){let[,e,t]=/^([!-+\--~]+):(\d+)$/.exec(r)??[];return!e||r.length>M.addressBytes||Number(t)>65535?null:{host:e.replace(/^\[(.*)\]$/,"$1"),port:Number(t)}}function Qt({addresses:r}){
return r.length>=1&&r.length<=M.addresses&&r.every(wy)}var yy=8;function Zi(r){return r.kind==="Loss"&&r.value.order===null}function co(r){return r.kind==="Loss"&&r.value.order?.value.overrules||null}function _d(r,e){if(x(e.kind!=="Genesis","Chain.Link"),
e.kind==="Handoff")return xy(r,e);if(e.kind==="Loss")return by(r,e);if(e.kind==="Amendment")return vy(r,e);let[{change:t,witness:n},{provisions:s,current:o}]=[e,r],{owner:i}=t.value,a=()=>vt(s.owner_key,
v.ownerChange,t)&&St(o.key,v.witness(t),n);return{named:t.value,holds:a,owner:i,provisions:{...s,owner_key:i}}}function xy({provisions:r,tenures:e,current:t},{succession:n,release:s}){let{order:o,key:i}=n.
value,{server:a,tenure:c}=o.value;x(c===e.length,"Chain.Link");let f=()=>vt(r.owner_key,v.order,o)&&vt(a,v.succession,n)&&St(t.key,v.release(n),s),l=r.standby===a?null:r.standby,u={server:a,key:i,loss:t.
loss,copied:null};return{named:o.value,holds:f,begins:u,provisions:{...r,standby:l}}}function by({group:r,last:e,lastStrong:t,owner:n,provisions:s,tenures:o,current:i},a){let{tenure:c,server:f,key:l,number:u,
copied:h,order:d,entrustment:m}=a.value,g=co(a),{owner_key:p}=g??s;if(x(c===o.length&&u>i.loss&&u<=i.loss+yy,"Chain.Link"),d){let S=v.lossOrder({version:hr,group:r,after:t,server:f,overrules:null}),O=m!==
null||s.standby===f||o.some(U=>U.server===f);x(O&&v.lossOrder({...d.value,overrules:null})===S,"Chain.Link")}else x(s.has_standing_order&&!s.standby&&i.server===f,"Chain.Link");let w={version:hr,group:r,
previous:e,tenure:c,server:f},y=()=>vt(f,v.loss,a)&&(!d||vt(p,v.lossOrder,d))&&(m===null||St(i.key,v.entrustment(w),m)),b={server:f,key:l,loss:u,copied:h},k=s.has_standing_order&&(g?.has_standing_order??
!0);return{named:a.value,holds:y,begins:b,owner:g?.owner??n,provisions:{owner_key:p,has_standing_order:k,standby:null}}}function vy({provisions:r,current:e},{amendment:t,consent:n,witness:s}){let{change:o}=t.
value,i=o.kind==="Standby"?o.value:null;x(i===null==(n===null),"Chain.Link");let a=()=>vt(r.owner_key,v.amendment,t)&&St(e.key,v.amendmentWitness([t,n]),s)&&(i===null||n===null||St(i,v.consent(t),n)),
c={StandingOrder:"has_standing_order",Standby:"standby",OwnerKey:"owner_key"}[o.kind];return{named:t.value,holds:a,provisions:{...r,[c]:o.value}}}function Bd(r){return r}var ll=2,us=class r{group;records;owner;provisions;tenures;current;hashes;constructor(e,t,n,s,o,i,a){this.group=e,this.records=t,this.owner=n,this.provisions=s,this.tenures=o,this.current=i,this.hashes=
a}static verify(e,t){x(t.length<=M.records,"Chain.TooLong");let[n,...s]=t;x(n?.kind==="Genesis"&&v.record(n)===e,"Chain.Genesis");let{charter:o,key:i,signature:a}=n,{version:c,owner:f,server:l}=o.value,
u={owner_key:f,has_standing_order:c===ll,standby:null};x(c===hr||u.has_standing_order,"Chain.Version");let h={number:0,server:l,key:i,owner:f,record:e,loss:0,copied:null};return new r(e,[n],f,u,[h],h,
[e]).extend(s,[()=>vt(f,v.charter,o)&&St(l,v.founding([o,i]),a)])}static merge(e,t,{skipped:n,records:s}){return x(n<=(t?.records.length??0),"Chain.Link"),t?(x(n+s.length<=M.records,"Chain.TooLong"),x(
t.fork({skipped:n,records:s})===null,"Chain.Conflict"),t.extend(s.slice(t.records.length-n),[])):r.verify(e,s)}get last(){return this.hashes.at(-1)??this.group}has(e){return this.hashes.includes(e)}continues(e){
return this.tenures.findLast(t=>t.record===e)?.loss===this.current.loss}get epoch(){let e=this.tenures.find(({loss:t})=>t===this.current.loss)??this.current;return Number.parseInt(e.record.slice(0,8),
16)}followedBy(e){try{return r.merge(this.group,this,{skipped:this.records.length,records:e})}catch(t){if(t instanceof Te)return null;throw t}}rival(e){let t=this.fork(e);if(!t)return null;let n=e.records.
slice(t-e.skipped),[s,o]=[this.records[t],n[0]],i=this.upTo(t),a=i.followedBy(n);if(!a||!s||!o)return null;if(s.kind==="Loss"||o.kind==="Loss")return{chain:a,signer:i.current,evidence:null};let c=ne(Xr,
{kind:"Branches",group:this.group,records:i.records,first:s,second:o});return{chain:a,signer:i.current,evidence:c}}contest(e){let t=this.hashes.findIndex((i,a)=>i!==(e.hashes[a]??i));if(t<0)return e.records.
length>this.records.length?"Longer":"Known";let[n,s]=[this,e].map(i=>i.records.slice(t).every(Zi));if(!n&&e.overrules(this,t))return"Wins";if(!n)return s||this.overrules(e,t)?"Loses":"Undecided";let o=e.
current.loss-this.current.loss;return!s||o>0||o===0&&e.last>this.last?"Wins":"Loses"}get lastStrong(){return this.hashes[this.records.map(Zi).lastIndexOf(!1)]??this.group}overrules(e,t){let{lastStrong:n}=e;
return Cd(this.records.slice(t)).some(s=>v.record(s)===n)}admitsOverruling(e){if(this.records.reduce((n,s)=>n+(co(s)?.records.length??0),e.records.length)>M.overruledBytes||e.shared===0)return!1;try{let n=Nd(
e);if(this.fork({skipped:e.shared,records:n})!==e.shared)return!1;let s=this.upTo(e.shared).extend(n,[]);return s.records.length<=M.records&&s.owner===e.owner&&s.provisions.owner_key===e.owner_key&&s.
provisions.has_standing_order===e.has_standing_order&&(this.records.slice(e.shared).every(Zi)||this.provisions.owner_key===e.owner_key)}catch(n){if(n instanceof Te)return!1;throw n}}fork({skipped:e,records:t}){
let n=this.hashes.slice(e,e+t.length),s=t.slice(0,n.length).findIndex((o,i)=>v.record(o)!==n[i]);return s<0?null:e+s}upTo(e){let t=r.verify(this.group,this.records.slice(0,1));return this.records.slice(
1,e).reduce((n,s)=>n.link(s,[]),t)}extend(e,t){let n=e.reduce((s,o)=>{let i=co(o);return x(!i||s.admitsOverruling(i),"Chain.Link"),s.link(o,t)},this);return x(t.every(s=>s()),"Chain.Signature"),n}link(e,t){
let{named:n,holds:s,begins:o,owner:i=this.owner,provisions:a}=_d(this,e);x(n.group===this.group&&n.previous===this.last,"Chain.Link"),x(n.version===hr,"Chain.Version"),t.push(s);let c=v.record(e),f=o?
{...o,number:this.tenures.length,owner:i,record:c}:this.current,l=o?[...this.tenures,f]:this.tenures,[u,h]=[[...this.records,e],[...this.hashes,c]];return new r(this.group,u,i,a,l,f,h)}};function Cd(r){
return r.flatMap(t=>co(t)??[]).map(Nd).flatMap(t=>[...t,...Cd(t)])}function Nd(r){return Ue(L(gt),r.records)}function Hd(r){let{hint:e,name:t,web:n}=r.value;return Qt(e)&&Ze(t,M.labelBytes)&&Ze(n??"",
M.addressBytes)&&vt(e.server,v.card,r)?r:null}var se=class extends AggregateError{name="Unreachable";constructor(e){super(e,`no server gave a true answer: ${e.map(t=>t.message).join("; ")||"no address to call"}`)}},We=class extends Error{wasHeard;constructor(e,t,n=!0){
super(`${e}: ${t instanceof Error?t.message:t}`,{cause:t}),this.wasHeard=n}},wr=class extends Error{constructor(){super("its chain is older than the one asked for")}},ky={ReadOnly:"only moderators can\
 post here",SlowMode:"slow mode is on here, so wait before you post again",NoCircles:"only moderators can make circles in this group",Guarded:"only the owner can set the retention, purge over 1,024 po\
sitions at once, purge over 1,024 a day that are older than 7 days, or remove the owner of a circle that you are in",InvitePaused:"the invite is paused; try again later, or ask a moderator",InviteBusy:"\
the invite has admitted all that it may for now; try again in a minute",GroupClosed:"the group's owner has closed it; members can still read it, retract what they wrote, and leave"},Z=class extends Error{refusal;name="\
Refused";constructor(e){super(ky[e]??`the group's authority refused: ${e}`),this.refusal=e}},hs=class extends Error{name="NotMember";constructor(){super("you are not a member of this group; to come in\
, you need an invite to it")}};function yr(r,e){if(e==="NotMember")return new hs;let t=new Z(e);return e==="DeadlinePassed"||e==="Unsettled"?new nr([r],t):t}var Fe=class extends Error{problem;name="De\
clined";constructor(e){super(`the server declined: ${e.kind}${e.kind==="BadRequest"?` ${JSON.stringify(e.value.slice(0,200))}`:""}`),this.problem=e}},Ey={Group:"blocked this group, which its owner can\
 hand to another server",DeletedGroup:"deleted this group",User:"blocked your key"},tr=class extends Fe{block;name="Blocked";constructor(e){super({kind:"Blocked",value:e}),this.block=e;let t=e.reason&&
`, and says ${JSON.stringify(e.reason.slice(0,200))}`;this.message=`the server's operator has ${Ey[e.what]}${t}`}};function Sy(r){switch(r.kind){case"Bytes":return`you have written all that you may in\
 this group, and have room in ${r.retry_after_s} s`;case"Length":return`you may write at most ${r.bytes_max} bytes at once in this group`;case"Circles":return`you own as many circles as you may in thi\
s group, which is ${r.most}`;case"Registrations":return`your address has registered too often, and may again in ${r.retry_after_s} s`}}var rr=class extends Fe{quota;name="OverQuota";constructor(e){super(
{kind:"OverQuota",value:e}),this.quota=e,this.message=Sy(e)}},jt=class extends Error{version;name="Incompatible";constructor(e){super(`the server speaks wire version ${e}, and this program version ${Ps}\
; `+(e<Ps?"its operator must upgrade it":"upgrade this program, or reload this page")),this.version=e}},Ay=/^format version (\d{1,3}) is not supported; this release speaks version (?!\1\b)(\d{1,3})(;|$)/;
function ps(r){if(r.kind==="Blocked")return new tr(r.value);if(r.kind==="OverQuota")return new rr(r.value);let e=r.kind==="BadRequest"&&Ay.exec(r.value)?.[2];return e?new jt(Number(e)):new Fe(r)}var qt=class extends Error{name="\
Full";constructor(){super("the server is full; ask its operator for more room")}},At=class extends Error{name="Stopped";constructor(){super("the group is stopped: its authority was restored from a bac\
kup or lost two disks, and may lack part of its history, so trying again will not help until it is reopened; ask its operator or its owner")}},nr=class extends Error{entries;name="OutcomeUnknown";constructor(e,t){
super("the write may or may not have been saved",{cause:t}),this.entries=e}},On=class extends Error{name="PartlyDone";constructor(e){super(`only a part was done: ${e.message}`,{cause:e})}},Ne=class extends Error{evidence;name="\
Forked";constructor(e){super("the group has been shown with two different histories; tell its owner"),this.evidence=e}},rn=class extends Error{evidence;name="OtherBranch";constructor(e){let t=e?"an au\
thority signed two branches of the group's chain":"the group's chain has two branches";super(`${t}, and the server is on the other; ask for a new link`),this.evidence=e}},ds=class extends Error{name="\
Withheld";constructor(){super("the server held back commits that the group's authority had signed")}};function er(r){return r.map(({cause:e})=>e)}function rt(r,e){return r instanceof Fe&&r.problem.kind===
e}function Ji(r){let[e]=er(r),t=n=>[Te,ds,rn].some(s=>n instanceof s)||n instanceof Z&&n.refusal==="WrongHome";return er(r).some(t)?"Lied":e instanceof Fe&&e.problem.kind==="Busy"?{Busy:e.problem.retry_after_ms}:
e instanceof wr||rt(e,"UnknownGroup")?"Behind":e instanceof jt||e instanceof Fe&&!rt(e,"Unavailable")?"Declined":r.some(n=>n instanceof We&&n.wasHeard)?"Unavailable":"Unreachable"}function Mn(r,e=[]){
return er(e).some(n=>rt(n,"Stopped"))?new At:er(e).some(n=>rt(n,"Full"))?new qt:er(e).find(n=>n instanceof tr||n instanceof rr)??ul(r)??new se(r)}function ul(r){let e=er(r).filter(t=>!rt(t,"UnknownGro\
up"));return e.every(t=>t instanceof jt)?e.at(-1):void 0}var Pd="/v1/client",Qi=class extends Error{};function Oy(r){let{value:e,additions:t}=Gu(oh,r),n=t.get(yi);try{return n?{...e,staples:Ue(lh,n)}:e}catch{return e}}async function*Ud(r,e){let t=[],n=0,s=null;
for await(let o of r){if(e?.(o.length),t.push(o),n+=o.length,n<(s??4))continue;let i=new Nt(My(t,n));for(;i.left>=(s??4);)s===null?(s=i.number(4),x(s<=M.frameBytes,"Malformed")):(yield Oy(i.take(s)),s=
null);n=i.left,t=[i.take(n)]}if(s!==null||n>0)throw new Error("the response ended inside a frame")}function My(r,e){let t=new Uint8Array(e),n=0;for(let s of r)t.set(s,n),n+=s.length;return t}var fo={request:500,tail:2e3},Rn=[3e4,6e4],hl=[6e4,12e4],nn=5e3,ta=[1500,2e3],ra=5e3;function xr(r){return 2e3<<Math.min(r,3)}function dl(r,e=nn){return Math.min(20*2**Math.max(r-1,0),e)}function pl(r,e){
return Math.floor(r*e/65536)}var ea=class{now;random;group;decisions=[];wake=1/0;constructor(e,t,n){this.now=e,this.random=t,this.group=n}decide(e){this.decisions.push([this.group,e])}hasCome(e){return e>
this.now&&(this.wake=Math.min(this.wake,e)),e<=this.now}after([e,t]){return this.now+e+pl(t-e,this.random)}afterBackoff(e,t){let n=dl(e,t),s=Math.max(n-nn*4/5,0);return this.after([s,n-s])}};var ml=2**31-1;function It(r,e){return ms(new Promise(()=>{}),r,e).then(()=>{})}function ms(r,e,t){return new Promise((n,s)=>{let o=c=>f=>{clearTimeout(a),t.removeEventListener("abort",i),c(f)},i=()=>o(
s)(t.reason),a=setTimeout(o(n),Math.min(Math.max(e,0),ml),null);t.addEventListener("abort",i),r.then(o(n),o(s)),t.aborted&&i()})}async function ht(r,e,t){t.throwIfAborted();let n=new AbortController;try{
return await ms(Promise.race(r(n.signal)),e,t)}finally{n.abort()}}function ce(){return new AbortController().signal}function Tn(r,e){return dl(r,e)*Math.random()}function na(r,e){return It(Tn(r,3e4),e).
catch(()=>{})}async function sa(r,e,t){for(let n=-1/0;r()>n;){n=r();for(let s of[n-performance.now(),e(),0])r()<=n&&await It(s,t)}}var gl={first:350,margin:100,page:1e4},In=M.statusPeriodMs*1.5,oa=class{rtt=null;lastBytes=new Map;open=new Set;timeoutMs(e="live"){return e==="history"?gl.page-In:this.rtt?this.rtt.smoothed+Math.max(
this.rtt.variation*4,gl.margin):gl.first}sample(e){let t=Math.min(e,this.timeoutMs()*2),{smoothed:n,variation:s}=this.rtt??{smoothed:t,variation:t*2/3};this.rtt={smoothed:(n*7+t)/8,variation:(s*3+Math.
abs(n-t))/4}}},ia=class{path;dueAt;own=new AbortController;address;outcome;isLate=!1;byteBefore;constructor(e,t,n,s,o){this.path=e,this.dueAt=o;let{own:i}=this;this.address=n.address,this.byteBefore=e.
lastBytes.get(n.address),e.open.add(this),i.signal.addEventListener("abort",()=>e.open.delete(this)),s.signal.addEventListener("abort",()=>i.abort(s.signal.reason),{signal:i.signal}),this.outcome=this.
run(t,{...n,signal:i.signal},s)}get heardAt(){let e=this.path.lastBytes.get(this.address);return e&&e!==this.byteBefore?e.at:-1/0}async run(e,t,{heard:n,isInterim:s}){let[{path:o,address:i},a]=[this,performance.
now()],c=u=>{o.sample(u),this.dueAt=Math.max(this.dueAt,performance.now()+2*u+M.firstStatusMs)},[f,l]=[0,!1];try{let u=Ud(e.call({...t,connected:c}),d=>{f++===0&&t.lane==="live"&&o.sample(performance.
now()-a),o.lastBytes.set(i,{at:performance.now()}),l||n?.(d)}),h=async(d,m,g)=>{let p=performance.now()+d+In-M.statusPeriodMs,w=()=>Math.max(p,this.heardAt+In),y=async k=>{for(let S=-1;S!==f;await g(k))
await ht(O=>[sa(w,()=>o.timeoutMs(),O),m(O)],1/0,k),S=f},b=await ht(k=>[u.next(),y(k)],1/0,t.signal);if(!b)throw new Error("the tail fell silent");return b.value??null};for(;;){let{value:d}=await u.next();
if(t.signal.throwIfAborted(),!d)throw new Error("the response had no answer");if(d.kind==="Problem"&&d.value.kind==="Unavailable")throw ps(d.value);if(l=!s?.(d,i)&&d.kind!=="Status",l)return{address:i,
first:d,next:h}}}catch(u){return this.own.abort(),new We(i,u,f>0)}}};var Dd={bytesPerSecond:16e3,mostSeconds:4},Ry=256,gs=class extends Error{},aa=class{transport;hasHome;links=new Map;constructor(e,t){this.transport=e,this.hasHome=t}to(e,t){let n=t.filter(a=>a.server===
e),s=[...new Set(n.flatMap(a=>this.transport.addresses(a)))],o=`${e}@${s}`;this.links.size>=Ry&&!this.links.has(o)&&this.links.clear();let i=this.links.get(o)??new lo(this.transport,e,s,this.hasHome);
return this.links.set(o,i),i}},lo=class r{transport;server;addresses;isCrowded;path=new oa;order=[];preferred=0;constructor(e,t,n,s=!1){this.transport=e,this.server=t,this.addresses=n,this.isCrowded=s;
let o=Math.floor(Math.random()*4294967295);for(let i=[...n];i.length>0;)i.push(...i.splice(0,o%i.length)),o=Math.floor(o/i.length),this.order.push(...i.splice(0,1))}at(e){return new r(this.transport,this.
server,[e])}avoid(e){this.order[this.preferred]===e&&(this.preferred=(this.preferred+1)%this.order.length)}disconnect(e=this.addresses){for(let t of e)this.transport.disconnect?.(this.server,t)}async call(e,t){
let n=t.wanted?[ne(we(dt,it),[yi,ne(fh,t.wanted)])]:[],s=Rt(Uint8Array.of(Ps),ne(ah,e),...n),o=new Set,i=async a=>{for(let c=performance.now()+Fd(s);;c=performance.now())await this.untilSilent(o,()=>c+
In,t,a),t.silent?.()};try{return await ht(c=>[this.ask(s,o,t,c),i(c)],1/0,t.signal)}finally{for(let a of o)a.own.abort(),t.isErrand&&a.heardAt<0&&this.avoid(a.address)}}async ask(e,t,n,s){let[{path:o,
server:i},{lane:a="live",isErrand:c,isUrgent:f}]=[this,n],l=new Map;for(let u=0,h=0;;){let m=[...this.order.slice(this.preferred),...this.order.slice(0,this.preferred)].find(y=>!l.has(y)&&![...t].some(
({address:b})=>b===y)),g;if(m!==void 0){let y=((o.rtt?M.firstStatusMs:0)+o.timeoutMs())*2**Math.min(u,2),b=c?1/0:this.isCrowded&&!f||a==="history"?In:y-o.timeoutMs(),k=performance.now()+Fd(e)+b,S=new ia(
o,this.transport,{server:i,address:m,lane:a,body:e},n,k);t.add(S),g=S}else if(t.size>0)l.clear(),g={dueAt:performance.now()+Tn(++h,2*M.statusPeriodMs),isLate:!1};else throw new se([...l.values()]);let p=y=>this.
untilSilent(t,()=>g.dueAt,n,y),w=await ht(y=>[...[...t].map(b=>b.outcome.then(()=>b)),p(y)],1/0,s);if(w){let y=await w.outcome;if(t.delete(w),!(y instanceof We))return this.win(y,t);if(this.avoid(w.address),
l.set(w.address,y),c&&y.wasHeard||y.cause instanceof Qi)throw new se([...l.values()])}else m!==void 0&&([g.isLate,u]=[!0,u+1],this.avoid(m))}}untilSilent(e,t,{lane:n},s){let o=({address:a,heardAt:c})=>Math.
max(c+In,this.transport.inLineUntil?.(this.server,a)??0);return sa(()=>Math.max(t(),...[...e].map(o)),()=>this.path.timeoutMs(n),s)}win(e,t){this.preferred=this.order.indexOf(e.address);for(let{own:n,
address:s,isLate:o,heardAt:i}of t){n.abort();for(let a of this.path.open)o&&i<0&&a.address===s&&a.own.abort(new gs);this.disconnect([s])}return e}};function Fd({length:r}){return Math.min(Math.floor(r/
Dd.bytesPerSecond),Dd.mostSeconds)*1e3}function ca(r){if(r.kind==="Problem")throw ps(r.value);return r}async function $t(r,e,t,n){let s="Silent",o=()=>{s="Waiting"};try{return await ht(a=>[r({signal:a,
isErrand:!0,heard:o}).then(()=>!0)],e,t)?{outcome:"Answered",errors:[]}:{outcome:s,errors:[new We(`${n?.addresses}`,"no answer")]}}catch(i){let a=i instanceof se?i.errors:[new We(`${n?.addresses}`,i)];
return{outcome:a.some(({cause:f})=>rt(f,"Busy")||rt(f,"Unavailable"))?"Waiting":"Failed",errors:a}}}var wl=2n**40n-1n;function xe(r){return r&wl}function He(r,e){return(BigInt(r.loss)<<40n)+e}var fa=r=>r-xe(r),jd=r=>r.every((e,t)=>e>(r[t-1]??-1n)),Ln=class r{losses;base;static PLAIN=new r([],0n);constructor(e,t){
this.losses=e,this.base=t}fits(e){return jd([...this.losses.map(fa),this.base])&&jd([0n,...this.losses.map(xe),e])}runs(){let e=[...this.losses,this.base+wl];return e.map((t,n)=>({start:fa(t)+xe(e[n-1]??
0n),end:t}))}position(e){return fa(this.losses.find(t=>e<xe(t))??this.base)+e}index(e){let t=this.runs().find(({end:n})=>e<n);return t?xe(e>t.start?e:t.start):e}has(e){return this.runs().some(({start:t,
end:n})=>t<=e&&e<n)}survivors({start:e,end:t}){return this.runs().map(n=>({start:n.start>e?n.start:e,end:n.end<t?n.end:t})).filter(n=>n.start<n.end)}renumbered(e){return this.position(this.index(e))}keptBefore(e){
return this.survivors({start:0n,end:e}).at(-1)?.end??0n}lostSince(e,t){let n=this.losses.map(i=>({start:i,end:this.position(xe(i))}));if(e===t&&fa(t)<=this.base)return n.filter(i=>i.end>e);let[s,o]=[n.
at(-1)?.end??0n,t|wl];return[{start:this.keptBefore(e),end:s>o?s:o}]}parting(e){return[0n,...this.losses,...e.losses].map(xe).sort((n,s)=>Number(n-s)).find(n=>this.position(n)!==e.position(n))??null}};var qd=32,Ty=200n,Br=2n**64n-1n,uo=R({stream:E,position:N,id:E,tenure:I}),la=class{streams=new Map;floors=new Map;trees=new Map;superseded=[];of(e){return this.streams.get(e)??[]}all(){return[...this.
streams.values()].flat()}clear(){for(let e of[this.streams,this.floors,this.trees])e.clear()}add(e){if(this.of(e.stream).some(({id:n,isOwn:s})=>s&&n===e.id&&!e.isOwn))return;let t=this.of(e.stream).filter(
({id:n})=>n!==e.id);this.streams.set(e.stream,[...t,e].sort((n,s)=>Number(n.position-s.position))),e.position<this.floor(e.stream)&&this.setFloor(e.stream,e.position)}receive(e,t){this.superseded.includes(
t.id)||(this.removeAncestors(e),this.add(t))}removeAncestors({stream:e,position:t,tree:n}){let s=this.trees.get(e);if(!s)return;let o=this.within(e,s.size,t);if(s.size+BigInt(o.length)!==t)return;let i=o.
reduce((a,{id:c})=>a.push(c),s);i.root()===n&&(this.remove(e,a=>o.includes(a)),this.trees.set(e,i),this.superseded=[...this.superseded,...o.map(({id:a})=>a)].slice(-M.entries))}remove(e,t){let n=this.
of(e).filter(s=>!t(s));if(n.length>0)this.streams.set(e,n);else for(let s of[this.streams,this.floors])s.delete(e)}floor(e){return this.floors.get(e)??0n}setFloor(e,t){t===Br&&this.trees.delete(e),this.
within(e,0n,t).length>0?this.floors.set(e,t):this.floors.delete(e)}hidden(){return[...this.floors].map(([e,t])=>this.within(e,0n,t))}within(e,t,n){return this.of(e).filter(({position:s})=>t<=s&&s<n)}oldestWindow(e,t,n){
let s=this.within(e,t,n).map(({position:a})=>a),[o=0n]=s,i=s.findLast(a=>a<o+Ty);return i===void 0?null:{kind:"From",start:o,count:Number(i-o)+1}}};var Iy=256,Ly=65536,yl=4096,Kd=R({record:E,position:N}),_y=R({place:Kd,time:I,addressed:pt,bytes:I}),Wd=R({numberings:L(we(E,R({losses:L(N),base:N}))),aside:L(we(Kd,uo)),own:L(_y)});function zd(r,e){return(r.
current.loss>0||e.current.loss>0)&&!e.continues(r.current.record)}var ho=({addressed:r})=>r.entry.content.kind==="Message",po=({addressed:r,position:e})=>`${r.stream} ${e}`,ws=({addressed:r,place:e})=>po(
{addressed:r,position:e.position});function By(r,e){return r.kind==="Purge"?r.ranges.some(({start:t,end:n})=>t<=e&&e<n):r.kind==="Retract"?r.position===e:r.kind==="Expire"&&e<r.before}var ua=class{numberings=new Map;aside=[];own=[];dropped=new Set;notedOwn=()=>{};numbering(e){
return this.numberings.get(e)??Ln.PLAIN}noteOwn(e,t,n,s){this.keep({place:{record:e,position:t},time:n,addressed:s,bytes:ne(pt,s).length}),this.notedOwn(s.stream)}ownMessages(e,t,n){return this.own.filter(
s=>ho(s)&&s.addressed.stream===e).map(({place:s,time:o})=>({position:s.position,time:o})).filter(({position:s})=>t<=s&&s<n)}keep(e){let{stream:t,entry:n}=e.addressed,s=i=>i.place.position!==e.place.position||
i.addressed.stream!==t;this.drop(i=>i.addressed.entry.salt===n.salt&&s(i)),this.own=this.own.filter(s),this.forgetPurged(t,n.content),this.own.push(e);let o=this.own.reduce((i,a)=>i+a.bytes,0);for(;this.
own.length>Iy||o>Ly;)o-=this.own.splice(Math.max(this.own.findIndex(ho),0),1)[0]?.bytes??0}drop(e){for(let t of this.own.filter(e))this.dropped.add(ws(t));this.own=this.own.filter(t=>!e(t));for(let t of[
...this.dropped].slice(0,-yl))this.dropped.delete(t)}noteJoins(e,t,{streams:n,refusals:s}){for(let o of t.filter((i,a)=>s[a]===null)){let i=n.find(({state:a})=>a.head.stream===o.stream);i&&this.noteOwn(
e.current.record,i.numbering.position(i.member.joined),i.member.joined_at,o)}}notePurges(e){for(let{stream:t,entry:n}of e)n&&this.forgetPurged(t,n.content)}forgetPurged(e,t){["Purge","Retract","Expire"].
includes(t.kind)&&this.drop(n=>ho(n)&&n.addressed.stream===e&&By(t,n.place.position))}setAside(e,t){for(let n of t){let s=e.tenures[n.tenure];s&&this.aside.push([{record:s.record,position:He(s,n.position)},
n])}this.aside=this.aside.slice(-yl)}follow(e,t,n){let s=this.aside.filter(([c,f])=>f.stream===t&&$d(c,e,n));s.length>0&&(this.aside=this.aside.filter(c=>!s.includes(c)));let o=this.numbering(t),i=o.parting(
n);n.base>0n?this.numberings.set(t,n):this.numberings.delete(t);let a=i!==null&&n.position(i)-i<=o.base?n.position(i):null;return{survivors:s.map(([,c])=>c),rewind:a}}lost(e){return this.own.flatMap(({
place:n,time:s,addressed:o})=>{if(e.continues(n.record))return[];let i=this.numbering(o.stream),a=!e.has(n.record)||i.base===He(e.current,0n),c=e.tenures.slice(e.tenures.findIndex(({record:l})=>l===n.
record)+1);return(a?!$d(n,e,i):c.some(({copied:l})=>l!==null&&l<=s))?[{position:n.position,time:s,addressed:o,isCertain:a}]:[]}).sort((n,s)=>Number(ho(n))-Number(ho(s)))}find(e,t){return this.lost(e).
find(n=>po(n)===po(t))}dismiss(e){this.drop(t=>ws(t)===po(e))}replace(e,t){this.own=this.own.map(n=>ws(n)===po(e)?{...n,addressed:t}:n)}saved(){return{numberings:[...this.numberings],aside:this.aside,
own:this.own}}merge({numberings:e,aside:t,own:n}){for(let[a,{losses:c,base:f}]of e)f>this.numbering(a).base&&this.numberings.set(a,new Ln(c,f));let s=new Set(this.aside.map(([,{id:a}])=>a));this.aside=
[...this.aside,...t.filter(([,{id:a}])=>!s.has(a))].slice(-yl);let o=new Map(this.own.map(a=>[ws(a),a.addressed.entry.deadline])),i=a=>a.addressed.entry.deadline>(o.get(ws(a))??-1);for(let a of n)i(a)&&
!this.dropped.has(ws(a))&&this.keep(a);this.own.sort((a,c)=>a.time-c.time)}};function $d({record:r,position:e},t,n){return t.has(r)&&n.has(e)}var Cy=5e3,ys=class{user;group;isServedAfter;silences=new Map;chain=null;hints=[];web=null;leastTenure=0;wanted=null;hasChangedBranch=!1;evidence=null;isKnownAtHome=!1;changed=()=>{};breaks=0;crossed=(e,t)=>{};signedLookup=null;constructor(e,t,n=()=>!1){
this.user=e,this.group=t,this.isServedAfter=n}want({tenure:e,last:t=null,web:n=null}){this.web=n,[this.leastTenure,this.wanted]=[e,t&&this.chain?.has(t)?null:t]}follows({tenure:e,last:t}){return this.
tenure>=e&&(!t||t===this.wanted||this.chain?.has(t)===!0)}expect(e,t){this.leastTenure=Math.max(this.leastTenure,e);let n=new Map([...t,...this.hints].map(s=>[xl(s),s]));this.hints=[...n.values()].slice(
0,M.hints),this.changed()}get card(){return(this.chain&&this.user.cards.get(this.chain.current.server))??null}get usable(){return this.chain&&!this.wanted&&this.chain.current.number>=this.leastTenure?
this.chain:null}get known(){return{skipped:0,records:this.chain?.records??[],card:this.card}}get tenure(){return Math.max(this.leastTenure,this.chain?.current.number??0)}isRelay(e){return e!==null&&e!==
this.chain?.current.server}get authority(){return this.usable&&this.user.links.to(this.usable.current.server,this.sources())}learn(e,t){let n=this.chain?.rival(e);if(!n)return this.take(this.merged(e),
e.card);let s=this.chain?.contest(n.chain);if(s==="Wins")return this.take(n.chain,e.card);if(s==="Loses")throw new wr;if(this.evidence=n.evidence??this.evidence,(this.wanted&&n.chain.has(this.wanted)||
t===this.chain?.current.server)&&!this.isServedAfter(n.signer.number))return this.take(n.chain,e.card);throw this.wanted&&e.card&&Qt(e.card.value.hint)&&this.expect(0,[e.card.value.hint]),new rn(n.evidence)}merged(e){
try{return us.merge(this.group,this.chain,e)}catch(t){throw t instanceof Te&&["Chain.Link","Chain.Conflict"].includes(t.failure)&&this.hasChangedBranch?new Error("its chain continues a branch that has\
 been left"):t}}take(e,t){this.hasChangedBranch||=this.chain!==null&&!e.has(this.chain.last);let n=this.card?.value.hint,s=this.chain;this.chain=e,s?.contest(e)==="Wins"&&(this.leastTenure=Math.min(this.
leastTenure,e.current.number)),s&&zd(s,e)&&(this.breaks++,this.crossed(s,e)),this.wanted&&e.has(this.wanted)&&(this.wanted=null);let{server:o}=e.current;if(n&&n.server!==o&&this.expect(0,[n]),t?.value.
hint.server===o&&t.value.serial>(this.card?.value.serial??-1n)){let i=Hd(t);i&&this.user.cards.set(o,i)}return this.changed(),e}get savedHints(){let{homeHint:e}=this.user;return!e||this.hints.some(t=>xl(
t)===xl(e))?this.hints:[...this.hints.slice(0,M.hints-1),e]}sources(){let e=this.card?.value;return e?[{...e.hint,web:e.web},...this.hints]:[...this.hints]}get held(){return{known:this.chain?.records.
length??0,last:this.chain?.last??null}}lookup(e){let{key:t}=this.user,n=[...this.card?[this.card.value.hint]:[],...this.hints].slice(0,M.hints),{group:s,tenure:o}=this,i=this.wanted?{known:0,last:this.
wanted}:this.held,a={user:t.public,home:e,group:s,...i,tenure:o,hints:n,certificate:t.credential},c=v.lookup(a);return this.signedLookup?.digest!==c&&(this.signedLookup={digest:c,lookup:t.signed(v.lookup,
a)}),this.signedLookup.lookup}async locate(){let{home:e}=this.user,t=[];for(let n of[...e?[e]:[],...this.searchLinks()]){let s=await this.askOnce(n);if(s.length===0&&this.usable)return this.usable;t.push(
...s)}throw Mn(t)}searchLinks(){let e=this.user.links.to(be,[{server:be,web:this.web}]);return[...this.sourceLinks(),...e.addresses.length>0?[e]:[]]}sourceLinks(){return this.sources().map(t=>this.user.
links.to(t.server,[t])).filter(({addresses:t})=>t.length>0)}async ask(e,t){let n=e===this.user.home?{kind:"Lookup",value:this.lookup(e.server)}:{kind:"Chain",group:this.group,...this.held},s=ca((await e.
call(n,t)).first);if(x(s.kind==="Chain","Shape"),this.learn(s.value,e.server),!this.usable)throw new wr}async askOnce(e){let t=Math.min(Cy,this.user.timeLimitMs),{errors:n}=await $t(({signal:s})=>this.
ask(e,{signal:s}),t,ce(),e);return e!==this.user.home&&e.server!==this.chain?.current.server&&e.disconnect(),n}};function xl({server:r,addresses:e}){return`${r}@${e}`}function vl(r){if(r.kind==="Create")return[r.name,r.profile.name];if(r.kind==="Join")return[r.profile.name];if(r.kind==="SetProfile")return[r.value.name];if(r.kind==="SetName")return[r.value];let e=r.
kind==="Set"?r.value:null;return e?.kind==="Name"||e?.kind==="Topic"?[e.value]:[]}function Ny(r,[e="",t=""]){if(r.kind==="Create")return{...r,name:e,profile:{...r.profile,name:t}};if(r.kind==="Join")return{
...r,profile:{...r.profile,name:e}};if(r.kind==="SetProfile")return{...r,value:{...r.value,name:e}};if(r.kind==="SetName")return{...r,value:e};let n=r.kind==="Set"?r.value:null;return n?.kind==="Name"||
n?.kind==="Topic"?{kind:"Set",value:{...n,value:e}}:r}function Vd(r){return vl(r).map(e=>e?{kind:"Salt",value:Zt(16)}:null)}var kl=r=>r?.kind==="Hash";function mo({annex:r}){return r.covers.some(kl)}function Gd(r){
let[{covers:e},t]=[r.annex,mo(r)],n=r.version>=at?vl(r.content):[],s=(o,i)=>n[i]===""===(!o||t)&&(!o||kl(o)===t);return n.length===e.length&&e.every(s)}function Xd(r,e){return e.kind==="Salt"?["",{kind:"\
Hash",value:v.text([e.value,r])}]:[r,e]}function Yd(r){if(!r.annex.covers.some(Boolean))return r;let[e,t]=[vl(r.content),[...r.annex.covers]];return e.forEach((n,s)=>{t[s]&&([e[s],t[s]]=Xd(n,t[s]))}),
{...r,content:Ny(r.content,e),annex:{...r.annex,covers:t}}}function bl(r,e){if(!e)return[r,null];let[t,n]=Xd(r,e.cover);return[t,{...e,cover:n}]}function _n({role:r,joined:e,joined_at:t,floor:n,profile:s,
demoted:o,naming:i,keys:a}){let[c,f]=bl(s.name,i);return{role:r,joined:e,joined_at:t,floor:n,profile:{name:c,home:s.home},demoted:o,naming:f,keys:a}}function ha(r){let[e,t]=bl(r.name,r.namings[0]),[n,
s]=bl(r.topic,r.namings[1]);return v.settings({...r,name:e,topic:n,namings:[t,s]})}function sn(...r){return!r.some(e=>kl(e?.cover))}function El(r){return r.kind==="Retract"?[xe(r.position)]:(r.kind===
"Purge"?r.ranges:[]).filter(({start:t,end:n})=>n===t+1n).map(({start:t})=>xe(t))}function Sl(r,e){return El(r).includes(e)}function Lt(r,e,t){let n=t.content.kind==="Create"&&e!==r;return v.entry({group:r,stream:n?be:e,...Yd(t)})}function Bn(r,e){let t=v.circle(Lt(r,be,e));return e.version<at||e.content.kind!=="Create"?t:
Ol(t,e.content.history)}function da(r,{stream:e,entry:t}){return v.signedEntry([Lt(r,e,t),t.signature])}function sr(r){return v.author([r.author,v.salt(r.salt)])}var pa=2**32-1;function on({kind:r}){return[
"Join","Accept","Leave","SetProfile","SetName","SetHome"].includes(r)}function Hy(r){return on(r)?+(r.kind!=="Join"&&r.kind!=="Accept"):null}function Cn(r){return r.kind==="Set"&&r.value.kind==="Histo\
ry"&&r.value.value==="SinceJoin"}function Jd(r){return Zt(8)+Ge(ne(N,r))}function Qd({version:r,content:e,salt:t}){return r>=at&&Cn(e)?Ue(N,qe(t.slice(16))):0n}function ma(r,e,t,n,s,o={...qs,turn:Hy(n)},i=Zt(
16)){let a={version:Zn,author:r.public,salt:i,deadline:s,content:n,annex:{...o,covers:Vd(n)}};return{stream:t,entry:{...a,signature:r.sign(Lt(e,t,a))}}}function xs({kind:r}){return r==="Message"||r===
"Seal"?r:r==="Retract"||r==="Purge"||r==="Expire"?"Purge":"State"}function go({kind:r}){return["Removal","Expire","Seal","HandoffAborted","Upgrade","Close","Home","Loss","Certify","Standby"].includes(
r)}function ep(r){return r.kind==="SetProfile"?r.value.home:r.kind==="SetHome"?r.value:r.kind==="Create"||r.kind==="Join"?r.profile.home:null}function ga(r){return r.content.kind==="Close"?r.content.value.
user:an(r)}function an({author:r,content:e}){return e.kind==="Leave"?r:e.kind==="Kick"||e.kind==="Ban"||e.kind==="Removal"?e.user:null}function Py({version:r,content:e,annex:t}){let{kind:n}=e;return t.
turn===null&&r>=at&&on(e)||r<at&&["Home","SetName","SetHome","Loss","Certify","PauseInvite","RateInvite","Standby"].includes(n)||r<at&&n==="Set"&&e.value.kind==="Rule"?!1:!(r===ur?["Upgrade","Offer","\
Accept","Decline","Close"]:["Add"]).includes(n)}function Uy({version:r,content:e,annex:{signer:t}}){return t.kind==="First"?!0:r<at||go(e)?!1:t.kind==="Certified"?t.value.number>0:e.kind==="Create"||e.
kind==="Join"}function Zd(r){return r.length>0&&r.every(({start:e,end:t},n)=>e<t&&e>=(r[n-1]?.end??0n))}function tp(r,e,t){let{content:n,deadline:s}=e;if(!Py(e)||!Gd(e)||!Uy(e)||!fs(n,e.version)||s<t.
time||s>t.time+M.deadlineS)return!1;if(n.kind==="Purge"){let o=n.ranges.map(({start:i,end:a})=>({start:xe(i),end:xe(a)}));return Zd(n.ranges)&&Zd(o)}return n.kind==="Create"?t.position===0n&&(t.stream===
r||t.stream===Bn(r,e)):n.kind!=="Add"||t.stream!==r}var Al="676833";function Ol(r,e){return`${r.slice(0,-8)}${Al}${e==="Full"?"01":"00"}`}function wa(r){return r.endsWith(`${Al}00`)?"SinceJoin":r.endsWith(
`${Al}01`)?"Full":null}var ya=2n**64n-1n;function Kt(r){return{kind:"Before",end:ya,count:r}}function rp(r){return{kind:"MessagesBefore",start:0n,end:ya,count:r}}function Nn({kind:r}){return r==="From"||r==="MessagesFrom"}function wo({
kind:r}){return r==="MessagesFrom"||r==="MessagesBefore"}function np({kind:r}){return r==="MessagesBefore"}function Ml(r,e){let t="start"in r?{...r,start:e(r.start)}:r;return"end"in t?{...t,end:e(t.end)}:
t}function bs(r,e,t){let n=a=>a<e?e:a>t?t:a,[s,o]=[Ml(r,n),BigInt(Math.min(r.count,M.slots))];if(s.kind==="From")return{start:s.start,end:n(s.start+o)};if(s.kind==="Before")return{start:n(s.end-o),end:s.
end};let i=Nn(r)?s.start:s.end;return o===0n||s.end<s.start?{start:i,end:i}:s}function sp(r,e,t){let n=Math.min(r.count,M.slots);return e-t>=n+M.pageOthers?0:Math.max(n-t,0)}function xa(r,e){let t=e?xs(e.content):"Message";if(t!=="Message"&&t!=="Purge")return r;let n=t==="Purge"&&e&&e.version>=at;return BigInt.asUintN(64,r+1n+(n?1n<<40n:0n))}function vs(r){return BigInt.asUintN(
40,r)}function Hn(r){return vs(r)-(r>>40n)}function ba(r){return 1n<<BigInt(r)}function op({level:r,start:e}){return e+ba(r)}function Dy(r,e){let t=[];for(let n=r;n<e;){let s=0;for(;n%ba(s+1)===0n&&n+ba(s+1)<=e;)s++;t.push({level:s,start:n}),n+=
ba(s)}return t}var br=class r{peaks;static EMPTY=new r([]);constructor(e){this.peaks=e}get size(){let e=this.peaks.at(-1);return e?op(e):0n}root(){let e=be;for(let t of this.peaks)e=t.root??=v.treeRoot(
[e,t.hash]);return e}push(e,t=0){let n=[...this.peaks],s={level:t,start:this.size,hash:e};for(let o=n.at(-1);o?.level===s.level;o=n.at(-1))n.pop(),s={level:o.level+1,start:o.start,hash:v.treeNode([o.hash,
s.hash])};return new r([...n,s])}fill(e,t){if(e<this.size||e>=1n<<53n)return null;let n=Dy(this.size,e);return n.length!==t.length?null:t.reduce((s,o,i)=>s.push(o,n[i]?.level),this)}descendsFrom(e,t){
let n=this.peaks.map(op).find(o=>o>=e.size);return(n===void 0?null:e.fill(n,t))?.peaks.every((o,i)=>o.hash===this.peaks[i]?.hash)??!1}};function ip(r,e,{position:t,peaks:n,...s}){let o=br.EMPTY.fill(t,n);return x(o,"Link.Peaks"),{group:r,stream:e,tree:o,...s}}function yo(r){return{stream:r.stream,position:r.tree.size-1n,id:r.previous}}
function kt(r){return{stream:r.stream,position:r.position,id:v.commit(r)}}function vr(r,e){return r.stream===e?.stream&&r.position===e.position&&r.id===e.id}function Pn(r){return r.tenure+(r.class==="\
Seal"?1:0)}function ap(r,e,t,n){let{stream:s,messages:o,time:i}=e,a=v.commit(e);return{group:r,stream:s,tree:t.push(a),previous:a,roots:n,messages:o,tenure:Pn(e),time:i}}function Rl(r,e,t,n){return x(
t?.size===e.position&&t.root()===e.tree,"Link.Peaks"),x(v.state(n)===e.state,"Link.Roots"),ap(r,e,t,n)}function cp(r,{positions:e,subtrees:t,last:n,changes:s}){let o=e.start===r.tree.size?r.tree.fill(
e.end-1n,t):null;x(o,"Link.Peaks");let i=s.reduce(lp,r.roots);return n.kind==="Id"?{...r,tree:o.push(n.value),previous:n.value,roots:i}:(x(n.value.time>=r.time,"Link.Time"),Rl(r.group,n.value,o,i))}function fp(r,e){
x(e.time>=r.time,"Link.Time");let{group:t,stream:n,tree:s}=r,o=e.kind!=="Withheld";x(!o||mo(e.entry)===(e.kind==="Stripped"),"Link.Text");let i=o?xs(e.entry.content):"Message",a=o?e.changes:[];x(i!=="\
Message"||a.length===0,"Link.Roots");let c=jy(r.roots,a),f=o?Lt(t,n,e.entry):be,l={stream:n,position:s.size,previous:r.previous,tree:s.root(),tenure:o&&e.entry.content.kind==="Loss"?e.entry.content.tenure:
r.tenure,time:e.time,class:i,messages:xa(r.messages,o?e.entry:null),state:v.state(c),author:o?sr(e.entry):e.author,entry:o?v.signedEntry([f,e.entry.signature]):e.entry};return{header:l,digest:f,tip:ap(
t,l,s,c)}}var Fy=["Settings","Roster","Bans","Invites"];function jy(r,e){let t=r,n=-1;for(let s of e){let o=Fy.indexOf(s.kind),i=lp(t,s);x(o>n&&v.state(i)!==v.state(t),"Link.Roots"),[t,n]=[i,o]}return t}
function lp(r,e){switch(e.kind){case"Settings":return{...r,settings:e.value};case"Roster":return{...r,roster:e.root,members:e.members};case"Bans":return{...r,bans:e.value};case"Invites":return{...r,invites:e.
value}}}function va(r,e,t=v.statement){let n=r.tenures[e.value.tenure];return x(n,"Tenure"),x(e.value.group===r.group&&vt(n.key,t,e),"Signature"),e}function ka(r,e){let t=r.tenures[e.value.tenure]?.key,n=t&&e.
value.heads.length>1&&vt(t,v.flatStatement,e);return va(r,e,n?v.flatStatement:v.statement)}function Cr(r,e,t){x(t.value.tenure===r.current.number,"Tenure");let n=va(r,t);return x(n.value.request===e,"\
OtherRequest"),n}function up(r,e,t){x(t.kind==="Verdicts","Shape");let n=Cr(r,v.submit(e),t.value),{verdicts:s}=n.value;x(s.length===e.entries.length,"Shape");let o=e.entries.map((i,a)=>{let c=s[a];if(c?.
kind==="Refused")return Gr(c.value);x(c?.kind==="Committed","Shape");let f=c.value;x(f.stream===i.stream&&f.entry===da(r.group,i),"Receipt"),x(f.class===xs(i.entry.content)&&f.author===sr(i.entry),"Re\
ceipt");let l=r.tenures[f.tenure];return x(l,"Receipt"),{...kt(f),position:He(l,f.position)}});return{statement:n,results:o}}function cn(r,e,t){x(t.kind==="Verdicts","Shape");let n=Cr(r,v.ask(e),t.value),
{heads:s,verdicts:o}=n.value;return x(s.length===0&&o.length===1,"Shape"),{statement:n,verdict:o[0]}}function Ea(r,e,t){let{statement:n,verdict:s}=cn(r,e,t);return x(s?.kind==="Refused"||s?.kind==="Ha\
ndoff","Shape"),{statement:n,verdict:s}}function ks(r,e,t){x(t.kind==="Verdicts","Shape");let n=Cr(r,v.ask(e),t.value);return x(n.value.verdicts.length===0,"Shape"),{statement:n}}function or({value:r}){
let e=r.verdicts.flatMap(t=>t.kind==="Committed"?[kt(t.value)]:[]);return[...r.heads,...e]}function hp(r,e,t){let[{operation:n},{statement:s,verdict:o}]=[e,cn(r,e,t)];x(n.kind==="Own"&&o?.kind==="Own","Shape");let[i,a]=[o.value,n.from+BigInt(M.ownSlots)];return x(i.every(([c],f)=>c>(i[f-1]?.[0]??
n.from-1n)&&c<a),"Shape"),{statement:s,own:i}}function Tl({reader:r,requester:e},t){return[...r.heads.values(),...e.ledger.receipts.all()].filter(s=>s.tenure>t)}function dp(r,e,t){let{directory:n,reader:s}=r,o=n.chain?.rival(e),i=o&&n.chain?.contest(
o.chain);if(i==="Loses")return;if(!o||i==="Wins")return void n.learn(e);if(n.evidence=o.evidence,!t)return;let a=o.evidence?Tl(r,o.signer.number):[];n.take(o.chain,e.card);for(let c of a)s.giveUp(c,0n);
if(a.length>0)throw new Ne(o.evidence)}var Il=R({commits:N,messages:N});function xo(r){return{...r,isLeft:!0}}function fn(r){return{commits:r,messages:r}}function mp(r,e,t,n,s){let o=i=>s.reduce((a,{position:c})=>xe(c)===xe(a)?c+1n:a,i);switch(e){case"\
Full":return{commits:n,messages:ir(n,r.messages)};case"Messages":return{commits:r.commits<r.messages?r.commits:o(t),messages:n};case"Heads":{let i=o(r.commits);return{commits:i,messages:ir(i,o(r.messages))}}}}
function gp(r,e){return e&&r!=="Full"?"Messages":"Full"}function wp(r,e,t,n){return n?t<e.messages&&!(r.commits<=t&&t<r.messages):t<e.commits}function Ll({commits:r,messages:e},t){return{commits:wt(r,
t),messages:wt(e,t)}}function _l({commits:r,messages:e},t){return{commits:ir(r,t),messages:ir(e,t)}}function bo(r,e){return r&&{...r,...Ll(r,e)}}function yp(r,e){return r&&{...r,commits:e.renumbered(r.
commits),messages:e.renumbered(r.messages)}}function Bl(r,e,t){return pp(e,r)?t:pp(t,r)||qy(e,r)?e:$y(e,t)}function pp(r,e){return r?.commits===e?.commits&&r?.messages===e?.messages&&r?.isLeft===e?.isLeft}
function qy(r,e){return!r||!e?e!==void 0&&!e.isLeft:r.commits<e.commits||r.messages<e.messages}function $y(r,e){if(!r||!e)return r??e;let t={commits:ir(r.commits,e.commits),messages:ir(r.messages,e.messages)};
return[r,e].some(n=>n.isLeft&&n.messages===t.messages)?xo(t):t}function wt(r,e){return r<e?r:e}function ir(r,e){return r>e?r:e}var Ky=1024,vo=class{streams=new Map;left=new Map;get isResumed(){return this.streams.size+this.left.size>0}get count(){return this.streams.size}get(e){return this.streams.get(e)}progress(e){return this.
streams.get(e)??this.left.get(e)}set(e,t){if(t===this.progress(e)||(this.left.delete(e),t&&!t.isLeft?this.streams.set(e,t):this.streams.delete(e),!t?.isLeft))return;this.left.set(e,t);let[n]=this.left.
keys();n&&this.left.size>Ky&&this.left.delete(n)}rewind(e,t){this.set(e,bo(this.progress(e),t))}saved(){return{cursors:[...this.streams],left:[...this.left]}}},Cl=class extends vo{kept;bases=new Map;handling=null;constructor(e){
super(),this.kept=e;let t=e.saved();for(let[n,s]of[...t.left,...t.cursors])this.set(n,s)}move(e,t){this.bases.has(e)||this.bases.set(e,this.progress(e)),this.set(e,t)}confirm(){let{bases:e,handling:t,
kept:n}=this;for(let[s,o]of e){let i=t?.stream===s,a=i?bo(this.progress(s),t.position):this.progress(s);n.set(s,Bl(o,n.progress(s),a)),i?e.set(s,a):e.delete(s)}}rewind(e,t){super.rewind(e,t),this.bases.
has(e)&&this.bases.set(e,bo(this.bases.get(e),t))}},Es=class{kept=new vo;session=null;isCleared=!1;rewinds=new Map;openSession(){return this.confirm(),this.isCleared=!1,this.session=new Cl(this.kept),
this.session}confirm(){this.session?.confirm()}clear(){[this.kept,this.isCleared]=[new vo,!0]}rewind(e,t){this.rewinds.set(e,wt(t,this.rewinds.get(e)??t));for(let n of[this.kept,this.session])n?.rewind(
e,t)}merge(e){if(this.isCleared)return;let{kept:t}=this;for(let[n,s]of[...e.left.map(([o,i])=>[o,xo(i)]),...e.cursors]){let o=this.rewinds.get(n);t.set(n,Bl(void 0,t.progress(n),o===void 0?s:bo(s,o)))}}saved(){
return{...this.kept.saved(),isResumed:this.kept.isResumed}}};function xp(r,e,t){let{statement:n,verdict:s}=cn(r,e,t);return x(e.operation.kind==="Homes"&&s?.kind==="Homes"&&s.homes.every(Qt),"Shape"),{statement:n,verdict:s}}function bp(r,e,t){let[{operation:n},
{statement:s,verdict:o}]=[e,cn(r,e,t)];return x(n.kind==="HandOff","Shape"),x(o?.kind==="Handoff"||o?.kind==="Attempt"&&n.attempt===null,"Shape"),{statement:s,verdict:o}}function Wy(r){if(!(r instanceof se&&er(r.errors).some(e=>rt(e,"Unavailable"))))throw r;return{kind:"Problem",value:{kind:"Busy",retry_after_ms:0}}}async function lt(r,e,t,n){let s=e.kind==="Reopen",o="\
no answer",i=async c=>{for(let f=1;;f++){let l=await r.call(e,{signal:c,isErrand:s}).then(({first:u})=>u,Wy);if(l.kind===t)return l;if(o=l.kind==="Problem"?ps(l.value):new Te("Shape"),l.kind!=="Proble\
m"||l.value.kind!=="Busy")return null;await It(Math.min(l.value.retry_after_ms,nn)+Tn(f),c)}},a=await ht(c=>[i(c)],n,ce());if(a)return a;throw o instanceof Fe||o instanceof jt?o:new se([new We(r.addresses.
join(),o)])}var Nl=class extends Error{name="ChainFull";constructor(){super(`the group's chain has ${M.records} records, so its server and its owner can no longer change`)}};function kr({user:r},e){return r.links.
to(e.server,[e])}function Sa({directory:r}){if(!r.authority)throw new se([]);return r.authority}async function Wt({directory:r}){return r.chain??r.locate()}async function zt(r){let{requester:e,directory:t}=r,
{value:n,hangUp:s}=await e.ask({kind:"Homes"},xp,{signal:ce()});s();let{homes:o,last:i}=n.answer.verdict;t.expect(0,[...t.hints,...o]);let{chain:a}=n;return a.has(i)||(a=await t.locate()),a.has(i)||(a=
await ln(r,Sa(r))),{chain:a,homes:o}}async function ln({user:r,directory:e},t,n){let s=n??{kind:"Chain",group:e.group,...e.held};return e.learn((await lt(t,s,"Chain",r.timeLimitMs)).value,t.server)}function Un({
key:r},e){if(e.owner!==r.public)throw new Z("NotAllowed");return e}function ar(r,e){let{first:t,phrase:n}=r.key;if(Un(r,e).provisions.owner_key===t.public)return t;if(!n)throw new ft("NeedsPhrase");return n.
recovery()}function Aa({key:r},e){return r.credential&&{certificate:r.credential,signature:r.sign(e)}}function ko({group:r,last:e,records:t}){if(t.length>=M.records)throw new Nl;return{version:hr,group:r,
previous:e}}async function Ss(r,e,t,n){let s=ar(r.user,e).signed(v.amendment,{...ko(e),change:t}),o=n?{kind:"Appoint",amendment:s,hint:n}:{kind:"Amend",value:s};return ln(r,Sa(r),o)}var Hl=2e3;async function Eo(r){let{user:e,directory:t}=r,[n,s]=[e.key.certificate?.recovery,t.authority];if(!n||!s||!e.protectsOwnership||t.chain?.provisions.owner_key===n)return;let o=await ln(r,s);
if(o.provisions.owner_key!==e.key.public)return;if((await Ss(r,o,{kind:"OwnerKey",value:n})).provisions.owner_key===e.key.public)throw new Z("StaleChain")}async function Pl(r,{streams:[e]}){!e||!r.user.
key.certificate||(e.member.keys.recovery===null&&await r.requester.presentKey({signal:ce()}),e.member.role==="Owner"&&await Eo(r))}async function vp(r,e){r.user.key.certificate&&await ht(()=>[Pl(r,e).
catch(()=>{})],Hl,ce())}function kp(r,e){return r==="StaleChain"&&e?"Renew":r==="DeadlinePassed"||r==="Unsettled"?"Keep":r==="DeadlineTooFar"?"Sign":"Fail"}function Ep(r,e,t){return e<=r?"Keep":t?"Sign":"Fail"}function Sp(r){
let e=r.findIndex(([t,n])=>t!==r[0]?.[0]||n!==r[0][1]);return e<0?r.length:e}function Ap(r,e){return(Number(r.isDiscarded)-Number(e.isDiscarded)||r.signings-e.signings||r.changes-e.changes)>0}var Oa=1024,zy=pe({Waiting:{},Sent:{record:E,position:N},Refused:{refusal:fi},Unknown:{},Lost:{},Discarded:{}}),Vy=R({id:ge,number:N,signings:I,changes:I,stream:E,authorHash:E,since:N,lastDeadline:I,status:zy,
addressed:P(pt)}),Op=L(Vy);function Mp(r){return r.status.kind==="Waiting"&&r.addressed!==null}var Ma=class{changed;byId=new Map;lastNumber=0n;base=new Set;constructor(e){this.changed=e}all(){return[...this.
byId.values()]}get(e){return this.byId.get(e)}add(e){if(!this.trim(Oa-1))throw new RangeError(`${Oa} entries are waiting in the outbox already`);let t=++this.lastNumber;this.byId.set(e.id,{...e,number:t,
signings:0,changes:0,since:0n,lastDeadline:0,status:{kind:"Waiting"}}),this.changed()}change(e,t){this.byId.get(e.id)===e&&(this.byId.set(e.id,{...e,...t,changes:e.changes+1}),this.changed())}noteStored(e){
this.base=new Set(e.map(({authorHash:t})=>t))}merge(e){let[{base:t},n,s]=[this,e.at(-1)?.number??0n,new Set(e.map(({id:u})=>u))];this.noteStored(e);let o=({authorHash:u,number:h})=>e.length>=Oa&&h<=n&&
t.has(u)&&!this.base.has(u);for(let{id:u}of this.all().filter(o))this.byId.delete(u);let i=u=>({...u,isDiscarded:u.status.kind==="Discarded"}),a=({signings:u,changes:h,status:d,addressed:m})=>`${u} ${h}\
 ${d.kind} ${m?.entry.signature}`,c=e.filter(u=>{let h=this.byId.get(u.id);return!h||a(h)!==a(u)&&!Ap(i(h),i(u))});if(c.length===0)return;let f=n;for(let u of this.all().filter(({id:h,authorHash:d})=>!s.
has(h)&&!t.has(d)))u.number<++f&&this.byId.set(u.id,{...u,number:f});for(let u of c)this.byId.set(u.id,u);let l=this.all().sort((u,h)=>Number(u.number-h.number)||(u.id<h.id?-1:1));this.byId=new Map(l.
map(u=>[u.id,u])),this.lastNumber=l.at(-1)?.number??0n,this.trim(Oa),this.changed()}trim(e){for(let t of this.byId.values()){if(this.byId.size<=e)break;t.status.kind!=="Waiting"&&this.byId.delete(t.id)}
return this.byId.size<=e}};var Ra=({addressed:r})=>r.entry.deadline!==0,Ta=({addressed:r})=>r.entry.content.kind==="Create";function Ul({stream:r,entry:e}){return{stream:r,entry:{...e,deadline:0,annex:{...e.annex,turn:null}}}}function Rp(r){
return[...new Set(r.map(({stream:t})=>t))].map(t=>r.filter(n=>n.stream===t))}function Tp({streams:r},e){return r.find(({state:t})=>t.head.stream===e)}async function Ip(r){await Promise.allSettled(r),await Promise.
all(r)}var Ia=class{group;parts;items;breaks=0;constructor(e,t,n){this.group=e,this.parts=t,this.items=n}get hasWork(){return this.hasMetLoss||this.waiting().length>0}get hasMetLoss(){return this.items.
all().some(e=>this.mayBeLost(e))}async round(){let{group:e}=this;(this.waiting().some(Ra)||this.hasMetLoss)&&await this.review();let{requester:t,reader:n,keeper:s}=this.parts;this.breaks=t.breaks;let o=f=>Ta(
f)||n.heads.has(f.stream);(!t.time.isKnown||!this.waiting().every(o))&&await e.snapshot();let i=t.deadline();for(let f of this.batches().flat())Ra(f)||this.sign(f,Math.max(i,f.lastDeadline+1));let a=new Set(
this.batches().flat().filter(Ra));if(await s.persist(),this.hasMetLoss)return e.outbox.hasten();let c=f=>{let l=f.findIndex(u=>!a.has(u));return l<0?f:f.slice(0,l)};await Ip(this.batches().map(f=>this.
send(c(f)))),await s.persist()}mayBeLost({status:e}){return e.kind==="Sent"&&this.group.chain?.continues(e.record)===!1}waiting(){return this.items.all().filter(Mp)}batches(){let e=t=>Sp(t.map(({addressed:{
entry:n}})=>[n.deadline,n.annex.turn]));return Rp(this.waiting()).map(t=>t.slice(0,Math.min(e(t),M.entries)))}sign(e,t){if(this.breaks!==this.parts.requester.breaks)return;let[{id:n,chain:s},{key:o},{
content:i,annex:a}]=[this.group,this.parts.user,e.addressed.entry],c=o.signerOf(i,!1),f=Ta(e)?null:s?.epoch??0,l={...e.addressed.entry,deadline:t,annex:{...a,turn:f,signer:c}},u=Ta(e)?Bn(n,l):e.stream,
h=o.sign(Lt(n,u,l)),d=this.parts.reader.heads.get(u),m=d&&s?.tenures[d.tenure],g=m?He(m,d.position):0n,p=e.signings>0?wt(e.since,g):g,w={stream:u,entry:{...l,signature:h}};this.items.change(e,{stream:u,
addressed:w,since:p,lastDeadline:t,signings:e.signings+1})}async send(e){if(e.length===0)return;let t=this.group.chain?.current.record??be,n=await this.group.submit(e.map(({addressed:s})=>s));for(let[
s,o]of e.entries()){let i=n[s]??"Unsettled";if(typeof i!="string"){this.items.change(o,{status:{kind:"Sent",record:t,position:i.position},addressed:null});continue}let{deadline:a,annex:c}=o.addressed.
entry,f=kp(i,c.turn!==null&&c.turn!==this.group.chain?.epoch);if(f==="Renew")this.sign(o,a),this.group.outbox.hasten();else if(f==="Sign")this.items.change(o,{addressed:Ul(o.addressed)});else if(f==="\
Fail"){let l=i==="NotMember"?o.addressed:Ul(o.addressed);this.items.change(o,{status:{kind:"Refused",refusal:i},addressed:l})}}}async review(){await this.parts.keeper.persist();let{directory:e}=this.parts,
{breaks:t}=e,n=await this.group.snapshot();if(t!==e.breaks)return this.review();this.takeBackLost(n),await Ip(Rp(this.waiting().filter(Ra)).map(s=>this.search(s,n)))}takeBackLost(e){let[{chain:t},{losses:n}]=[
this.group,this.parts.requester];if(!t)return;let s=new Set(n.lost(t).map(({addressed:i})=>sr(i.entry))),o=new Map(n.saved().own.map(({addressed:i})=>[sr(i.entry),i]));for(let i of this.items.all()){let[
{status:a,stream:c},f]=[i,o.get(i.authorHash)];if(a.kind!=="Sent"||!this.mayBeLost(i))continue;(Tp(e,c)?.numbering.has(a.position)??!s.has(i.authorHash))&&t.has(a.record)?this.items.change(i,{status:{
...a,record:t.current.record}}):this.items.change(i,f?{status:{kind:"Waiting"},addressed:f}:{status:{kind:"Lost"}})}}async search(e,t){let n=Tp(t,e[0]?.stream),s=n?await this.commitsOf(e,n):new Map,o=n&&
await this.group.read(n.state.head.stream,{kind:"From",start:0n,count:0});for(let i of e){let a=s.get(i.authorHash),c=a&&this.group.chain?.tenures[a.header.tenure]?.record;if(c){let{stream:h,entry:d,position:m,
header:g}=a;d&&this.parts.requester.losses.noteOwn(c,m,g.time,i.addressed),this.items.change(i,{stream:h,status:{kind:"Sent",record:c,position:m},addressed:null});continue}let f=o?o.numbering.position(
o.member.floor)<=i.since:Ta(i),l=Ep(i.addressed.entry.deadline,t.statement.value.time,f);if(l==="Keep")continue;let u=l==="Fail"?{kind:"Unknown"}:i.status;this.items.change(i,{status:u,addressed:Ul(i.
addressed)})}}async commitsOf(e,{state:t}){let n=e.map(({addressed:c})=>c.entry),[s,o]=[new Set(e.map(c=>c.authorHash)),new Map],i=Math.max(...n.map(({deadline:c})=>c)),a=n.every(({content:c})=>c.kind===
"Message")?"messages":"pages";for await(let c of this.group[a](t.head.stream,e.map(({since:f})=>f).reduce(wt))){for(let f of c)s.has(f.header.author)&&o.set(f.header.author,f);if(o.size===s.size||c.some(
({header:f})=>f.time>i))break}return o}};var Lp=256,Fl=class extends Error{item;name="NotSent";constructor(e){super(e?`the outbox could not send it: ${e.failure}`:"the outbox has no such item"),this.item=e}};function _p({id:r,stream:e,authorHash:t,
status:n,addressed:s}){let o={id:r,stream:e,authorHash:t,content:s?.entry.content??null,position:null,failure:null};return n.kind==="Discarded"?[]:n.kind==="Waiting"?[{...o,status:"Waiting"}]:n.kind===
"Sent"?[{...o,status:"Sent",position:n.position}]:[{...o,status:"Failed",failure:n.kind==="Refused"?n.refusal:n.kind}]}var La=class{group;parts;problem=null;saved=new Ma(()=>this.changed());courier;listeners=new Set;isTelling=!1;isClosed=!1;isInUse=!1;pause=null;constructor(e,t){
this.group=e,this.parts=t,this.courier=new Ia(e,t,this.saved)}async add(e,t,n){if(!Ze(e,Lp))throw new RangeError(`an id has at most ${Lp} bytes`);if(!fs(n))throw new RangeError("the content is beyond \
the protocol's limits");if(on(n)||Cn(n))throw new RangeError("that content is signed for the stream as it is now, so `write` it");if(!this.saved.get(e)){let s=ma(this.parts.user.key,this.group.id,t,n,
0),o=Ue(pt,ne(pt,s));this.saved.add({id:e,stream:t,addressed:o,authorHash:sr(o.entry)})}this.wake(),await this.parts.keeper.persist()}async addText(e,t,n){return this.add(e,t,{kind:"Message",content_type:"\
text/plain",body:lr(n)})}async createCircle(e,t,n="SinceJoin"){return await this.add(e,be,{kind:"Create",name:t,history:n,profile:{name:"",home:null}}),(await this.landed(e)).stream}landed(e){return new Promise(
(t,n)=>{let s=()=>{let i=this.get(e);i?.status!=="Waiting"&&(o(),i?.status==="Sent"?t(i):n(new Fl(i)))},o=this.onChange(s);s(),this.isInUse=!0,this.start()})}get(e){let t=this.saved.get(e);return t&&_p(
t)[0]}items(){return this.saved.all().flatMap(_p)}onChange(e){return this.listeners.add(e),()=>this.listeners.delete(e)}retry(e){let t=this.saved.get(e);return t?.addressed&&t.status.kind!=="Waiting"&&
this.saved.change(t,{status:{kind:"Waiting"}}),this.wake(),this.parts.keeper.persist()}discard(e){let t=this.saved.get(e);return t&&this.saved.change(t,{status:{kind:"Discarded"},addressed:null}),this.
parts.keeper.persist()}wake(){this.isInUse=!0,this.hasten()}hasten(){this.pause?.abort(),this.start()}close(){this.isClosed=!0,this.pause?.abort()}start(){this.pause||!this.isInUse||(this.pause=new AbortController,
queueMicrotask(()=>{this.run()}))}async run(){for(let e=0;this.courier.hasWork&&!this.isClosed;){this.pause=new AbortController;let t=this.saved.all().filter(({status:s})=>s.kind==="Waiting");this.problem=
await this.courier.round().then(()=>null,s=>s),this.changed(),t.some(({id:s})=>this.saved.get(s)?.status.kind!=="Waiting")||!this.courier.hasWork?e=0:await na(++e,this.pause.signal)}this.pause=null}changed(){
this.isTelling||(this.isTelling=!0,queueMicrotask(()=>{this.isTelling=!1;for(let e of this.listeners)e()}))}};var Gy={BelowFloor:"is from before you last joined, and holds no message or name of yours",Lost:"was lost when the group went on from a copy",PastHead:"is past the stream's head",Withheld:"has been pu\
rged already",NoMessage:"holds no message, name or topic",NotOwn:"was written by someone else"},jl=class extends Error{position;reason;name="NotRetracted";constructor(e,t){super(`nothing was retracted\
: position ${e} ${Gy[t]}`),this.position=e,this.reason=t}};async function Bp(r,e,t,n){let{page:s,member:o,state:i,numbering:a}=await r.read(t,{kind:"From",start:n,count:1}),c=l=>new jl(n,l);if(n<a.position(
o.floor)){let[l]=await r.own(t,a.index(n));if(!l||a.position(l[0])!==n)throw c("BelowFloor");return{kind:"Retract",position:n,salt_hash:l[1]}}if(s[0]?.position!==n)throw c(n>a.position(i.head.position)?
"PastHead":"Lost");let{entry:f}=s[0];if(!f||mo(f))throw c("Withheld");if(f.content.kind!=="Message"&&!f.annex.covers.some(Boolean))throw c("NoMessage");if(f.author!==e)throw c("NotOwn");return{kind:"R\
etract",position:n,salt_hash:v.salt(f.salt)}}var Xy={ReadOnly:"read_only",SlowS:"slow_s",NoCircles:"no_circles",Guarded:"guarded",Heir:"heir",Closed:"closed"};function _a(r,e){let{content:t,version:n}=e;if(t.kind==="Create")return{...r,guarded:n>=
at};if(t.kind==="Set"&&t.value.kind==="Rule"){let{kind:o,value:i}=t.value.value;return{...r,[Xy[o]]:i}}return r.heir&&(t.kind==="PassOwnership"||an(e)===r.heir)?{...r,heir:null}:r}function Yy(r){if(r.
kind!=="Set")return["Message","Create","Join","SetName","SetProfile","Invite","Offer","Accept"].includes(r.kind);let{kind:e,value:t}=r.value;return e==="Name"||e==="Topic"||e==="Key"&&t!==null}function ql(r){
return r.kind!=="Purge"?r.kind==="Set"&&r.value.kind==="RetentionS":r.ranges.reduce((e,{start:t,end:n})=>e+xe(n)-xe(t),0n)>M.purgePositions}function Ba(r){return r.kind!=="Set"?r.kind==="SetRole"||r.kind===
"PassOwnership":r.value.kind==="Rule"&&["Guarded","Heir","Closed"].includes(r.value.value.kind)}function Cp(r,e,t){return r.closed&&Yy(e)?"GroupClosed":r.read_only&&t==="Member"&&e.kind==="Message"?"R\
eadOnly":r.guarded&&t!=="Owner"&&ql(e)?"Guarded":null}function Ca(r,e,t){let[{content:n,annex:s},o]=[e,_a(r.rules,e)],[i,[a,c]]=[s.covers[0],r.namings],[f,l]=[i?{position:t,cover:i}:null,n.kind==="Set"?n.value.kind:null],u=o===r.rules?r:{...r,rules:o};switch((n.
kind==="Create"||l==="Name")&&(u={...u,namings:[f,c]}),l==="Topic"&&(u={...u,namings:[a,f]}),a&&Sl(n,a.position)&&(u={...u,name:"",namings:[null,c]}),c&&Sl(n,c.position)&&(u={...u,topic:"",namings:[u.
namings[0],null]}),n.kind){case"Create":return Np({...u,name:n.name},{kind:"History",value:n.history},t);case"Set":return Np(u,n.value,t);case"Seal":return{...u,seal:t};case"Upgrade":return{...u,format:u.
format+1};case"Loss":{let h=[...u.losses,n.first_lost];return x(h.length<=M.records,"Settings"),{...u,format:Math.max(u.format,at),seal:null,losses:h}}case"Close":return{...u,closed:n.value};default:return u}}
function Np(r,e,t){switch(e.kind){case"Name":return{...r,name:e.value};case"Topic":return{...r,topic:e.value};case"History":return{...r,full_since:e.value==="Full"?r.full_since??t:null};case"Retention\
S":return{...r,retention_s:e.value};case"KeysOpen":return{...r,keys_open:e.value};case"Rule":return r;case"Key":{let n=new Map(r.keys);return e.value?n.set(e.name,e.value):n.delete(e.name),x(Md(n),"Se\
ttings"),{...r,keys:n}}}}function Hp(r,{recovery:e,number:t}){return{recovery:v.appointment([r,e]).slice(0,32),number:t}}function Zy({author:r,annex:{signer:e}},t,n,s){let o={recovery:e.kind==="Appointing"?e.value:null,number:0},
i=e.kind==="Certified"?Hp(r,e.value):o;return{role:"Member",joined:t,joined_at:n,floor:s,profile:{name:"",home:null},demoted:null,naming:null,keys:i}}function Jy(r,e,t,n,s){let[{author:o,content:i,annex:a},
c]=[t,an(t)],f=(u,h)=>{let d=r.get(u);d&&r.set(u,{...d,...h(d)})};c&&r.delete(c),(i.kind==="Join"||i.kind==="Accept"||i.kind==="Add")&&r.set(i.kind==="Add"?i.user:o,Zy(t,n,s,e.full_since??n));let l=a.
covers[0]?{position:n,cover:a.covers[0]}:null;switch(i.kind){case"Join":case"SetProfile":f(o,()=>({profile:i.kind==="Join"?i.profile:i.value,naming:l}));break;case"SetName":f(o,({profile:u})=>({profile:{
...u,name:i.value},naming:l}));break;case"SetHome":f(o,({profile:u})=>({profile:{...u,home:i.value}}));break;case"Certify":f(i.user,({profile:u})=>({keys:Hp(i.user,i.certificate),...i.certificate.number>
0&&{demoted:n,profile:{...u,home:null}}}));break;case"Close":f(i.value.user,()=>({demoted:n}));break;case"SetRole":f(i.user,({demoted:u})=>({role:i.role,demoted:i.role==="Member"&&t.version>ur?n:u}));
break;case"PassOwnership":f(o,()=>({role:"Moderator"})),f(i.user,()=>({role:"Owner"}))}}function Pp(r,e,t){let n=e;for(let{entry:o,index:i,header:a}of t)o&&(n=Ca(n,o,i),Jy(r,n,o,i,a.time));let s=new Set(
t.flatMap(({entry:o})=>o?El(o.content):[]));for(let[o,i]of r)i.naming&&s.has(i.naming.position)&&r.set(o,{...i,profile:{...i.profile,name:""},naming:null})}function Up(r){let e=v.mapLeaf(dr),t=(s,o)=>{
if(s.length<2)return s[0]?.leaf??be;let i=a=>t(s.filter(({path:c})=>(c>>o&1n)===a),o-1n);return v.mapBranch([i(0n),i(1n)])},n=[...r].map(([s,o])=>({path:BigInt(`0x${v.mapPath(s)}`),leaf:e([s,_n(o)])}));
return t(n,255n)}async function Dp(r,e){let[t,n,s]=[await r.read(e,Kt(0)),new Map,[]];for await(let[f,l]of r.list(e,"Roster"))n.set(f,l);let{state:o,numbering:i}=await r.read(e,Kt(0));if(i.parting(t.numbering)!==null)
throw new Z("StaleChain");let[a,c]=[t.state.tip.tree.size,o.tip.tree.size];for await(let f of r.pages(e,i.position(a),i.position(c)))s.push(...f);if(BigInt(s.length)!==c-a)throw new Z("NoAccess");if(Pp(
n,t.state.settings,s),Up(n)!==o.tip.roots.roster)throw new se([new We("the group's authority",new Te("Rows"))]);return{head:o.head,members:n}}var Na=class{addHint(e){if(!Qt(e))throw new RangeError("a hint has 1 to 8 addresses, each as host:port");this.parts.directory.expect(0,[e])}learn(e){return this.parts.directory.learn(e)}async time(){let{
requester:e}=this.parts;return e.time.isKnown||await e.learnTime(ce()),e.time.guess()}async member(e,t){return(await this.members(e,[t])).get(t)??null}roster(e){return Dp(this,e)}async create(e){let[{
user:t},[n]]=[this.parts,(await Wt(this.parts)).records],s=n?.kind==="Genesis"&&wa(n.charter.value.salt)||"SinceJoin",o={name:t.name,home:t.home?.server??null};await this.write(this.id,{kind:"Create",
name:e,history:s,profile:o}).catch(async i=>{if(!(i instanceof Z&&i.refusal==="NoAccess")||(await this.snapshot()).streams.length===0)throw i}),await Eo(this.parts).catch(()=>{})}async createCircle(e,t="\
SinceJoin"){let{entry:n}=await this.sign(be,{kind:"Create",name:e,history:t,profile:{name:"",home:null}}),s={stream:Bn(this.id,n),entry:n},[o]=await this.submit([s]);if(typeof o=="string")throw yr(s,o);
return s.stream}async invite(e=[this.id],t={}){let{validForS:n=7*86400,uses:s=null}=t;if(e.length<1||e.length>M.entries)throw new RangeError(`a link invites to 1 to ${M.entries} streams`);if(!(n>0&&(s??
1)>0))throw new RangeError("validForS and uses must be more than 0");let o=await zt(this.parts),i={expires:Math.min(await this.time()+Math.ceil(n),2**32-1),uses:s},c=[...new Set(e)].sort((u,h)=>+(h===
this.id)-+(u===this.id)).map(u=>[u,new bt]),f=c.map(([u,h])=>this.write(u,{kind:"Invite",key:h.public,terms:i})),l=(await Promise.allSettled(f)).filter(u=>u.status==="rejected");if(l[0])throw l.length<
f.length?new On(l[0].reason):l[0].reason;return Fp(this.parts,o,c.map(([u,h])=>[u,h.exportSeed()]))}async link(e){return Fp(this.parts,await zt(this.parts),e)}revoke(e,t){return this.write(e,{kind:"Re\
voke",key:t})}pauseInvite(e,t,n){return this.write(e,{kind:"PauseInvite",key:t,is_paused:n})}rateInvite(e,t,n){return this.write(e,{kind:"RateInvite",key:t,per_minute:n})}add(e,t){return this.write(e,
{kind:"Offer",user:t})}accept(e){return this.write(e,{kind:"Accept"})}decline(e){return this.write(e,{kind:"Decline"})}leave(e){return this.write(e,{kind:"Leave"})}send(e,t,n){return this.write(e,{kind:"\
Message",content_type:t,body:n})}async retract(e,t){return this.write(e,await Bp(this,this.parts.user.key.public,e,t))}purge(e,t){return this.write(e,{kind:"Purge",ranges:t})}kick(e,t){return this.write(
e,{kind:"Kick",user:t})}ban(e,t){return this.write(e,{kind:"Ban",user:t})}unban(e,t){return this.write(e,{kind:"Unban",user:t})}setRole(e,t,n){return this.write(e,{kind:"SetRole",user:t,role:n})}set(e,t){
return this.write(e,{kind:"Set",value:t})}setName(e){return this.write(this.id,{kind:"SetName",value:e})}setHome(){return this.write(this.id,{kind:"SetHome",value:this.parts.user.home?.server??null})}setProfile(e){
return this.write(this.id,{kind:"SetProfile",value:e})}};function Fp({user:r,directory:e},{chain:t,homes:n},s){let{group:o,current:i,last:a}=t,f=[e.card?.value.hint??e.hints.find(({server:u})=>u===i.server)??
[],r.homeHint??[],n].flat(),l=f.filter((u,h)=>f.findIndex(({server:d})=>d===u.server)===h);return Yi({group:o,tenure:i.number,hints:l.slice(0,M.hints),invites:s,last:a,web:e.card?.value.web??null})}var Ha={alone:1e4,relayed:6e5};function Qy({purpose:r,is_relayed:e,answered_ago:t},{standing:n,failing_for:s}){let{alone:o,relayed:i}=Ha;return n==="Home"||n==="Authority"||r==="Upkeep"&&(t??1/0)<i?null:
r==="FirstCheck"?o:r==="Check"?Math.min(Math.max(s??i,o),i):e?n==="Former"?null:i:o}function jp(r,e){let[t,n]=[Qy(r,e),e.asked_ago??1/0];return t===null||n<t/2?"No":n<t?"Soon":r.is_relayed&&["FirstChe\
ck","Check"].includes(r.purpose)?"One":"Now"}function qp(r,e){let t=e-r*1e3;return Math.abs(t)<Ha.alone?Math.max(t,0):null}function $p({witness:r,time:e,record:t,path:n,signature:s},o){let i=(c,f)=>v.vouchNode(c<f?[c,f]:[f,c]),a=n.reduce(i,v.vouchLeaf(t));return o.has(t)?[r,v.vouch({witness:r,time:e,root:a}),s]:null}var Pa=class{last=null;set(e){this.last={time:e,steadyMs:performance.now(),wallMs:Date.now()}}get isKnown(){let{last:e}=this;return e!==null&&Math.abs(Date.now()-e.wallMs-(performance.now()-e.steadyMs))<
1e4}guess(){let{last:e}=this;return e?Math.floor(e.time+(performance.now()-e.steadyMs)/1e3):Ua()}};function Ua(){return Math.min(Math.max(Math.floor(Date.now()/1e3),0),2**31)}var ex=1e3,Kp=["Soon","One","Now"],tx=1e4,Wp={least:30,most:3600},zp=R({first:I,last:I});function Vp({first:r,last:e}){return Math.min(Math.max(e-r,Wp.least),Wp.most)}function rx(r,e){return{first:r?Math.
max(r.first,e-2*Vp(r)):e,last:e}}function nx(r){let e=Ua()-r.last;return e>=0&&e<Vp(r)}var So=class{steadyMs;wallMs;constructor(e=0){[this.steadyMs,this.wallMs]=[performance.now()-e,Date.now()-e]}get elapsedMs(){
return Math.max(performance.now()-this.steadyMs,Math.abs(Date.now()-this.wallMs))}},Da=class{user;directory;hasTakenVouch=!1;asked=new WeakMap;answered=null;constructor(e,t){this.user=e,this.directory=
t}wanted(e,t){let{card:n,held:s}=this.directory,i=(this.user.vouches?this.sourcesDue(e,t,Kp):[]).map(({server:a})=>a).slice(0,xi);return e==="Direct"?{witnesses:i,held:[s.known,n?.value.serial??0n]}:i.
length>0?{witnesses:i,held:null}:null}askAhead(e,t){this.user.vouches||this.ask(e,t)}async takeStaples(e,t,n,s){let{directory:o}=this;try{s.chain&&t==="Direct"&&o.learn(s.chain,e.server)}catch{}let{chain:i}=o;
if(!i||!this.user.vouches)return;let a=this.sourcesDue(t,n,Kp).flatMap(c=>{let f=s.vouches.find(({witness:h})=>h===c.server),l=f?qp(f.time,Date.now()):null;if(!f||l===null||l>=(this.asked.get(c)?.at.elapsedMs??
1/0))return[];let u=$p(f,i);return u?[{source:c,ageMs:l,claim:u}]:[]});if(!(a.length===0||!await ji(a.map(({claim:c})=>c)))){for(let{source:c,ageMs:f}of a)this.heard(c,f);this.hasTakenVouch=!0}}async wait(e,t,n,s){
this.ask(e,t);let o=this.directory.sourceLinks().flatMap(c=>{let f=this.asked.get(c);return f?.awaited?[{server:c.server,asked:f}]:[]});o.length>0&&await ms(Promise.all(o.map(({asked:c})=>c.awaited)),
Math.min(ex,n/2),s);let[{silences:i},a]=[this.directory,Ua()];for(let{server:c,asked:f}of o.filter(({asked:l})=>l.awaited))f.awaited=null,i.set(c,rx(i.get(c),a));this.answered=new So}heard(e,t){this.asked.
set(e,{at:new So(t),isSilent:!1,failingSince:null,awaited:null}),this.directory.silences.delete(e.server)}sourcesDue(e,t,n){let{directory:s}=this,[o,i]=[s.usable,this.user.home?.server??null],a=e==="H\
ome"&&s.isRelay(i),c={purpose:t,is_relayed:a,answered_ago:this.answered?.elapsedMs??null},f=l=>l===i?"Home":l===o?.current.server?"Authority":o?.tenures.some(u=>u.server===l)?"Former":"Other";return[...new Set(
s.sourceLinks())].filter(l=>{let u=this.asked.get(l),h=u?.failingSince?u.failingSince.elapsedMs-u.at.elapsedMs:null,d=u?.at.elapsedMs??null;return n.includes(jp(c,{standing:f(l.server),asked_ago:d,failing_for:h}))})}ask(e,t){
if(!this.directory.usable)return;let n=this.sourcesDue(e,t,["One"]),s=n.splice(Math.floor(Math.random()*n.length),1);for(let o of[...this.sourcesDue(e,t,["Now"]),...s])this.question(o)}question(e){let{
directory:t}=this,[n,s]=[this.asked.get(e),t.silences.get(e.server)],o={at:new So,isSilent:!0,failingSince:n?.failingSince??null,awaited:null},a=$t(c=>t.ask(e,{...c,isErrand:!1,isUrgent:!0}),tx,ce(),e).
then(({outcome:c})=>{[o.isSilent,o.awaited]=[c==="Silent",null],o.failingSince=c==="Answered"?null:o.failingSince??o.at,c==="Answered"&&t.silences.delete(e.server),e.server!==t.chain?.current.server&&
e.disconnect()});!n?.isSilent&&!(s&&nx(s))&&(o.awaited=a),this.asked.set(e,o)}};var Gp=5,Xp={group:E,chain:Xt,hints:L(Xe)},Yp={...Xp,heads:L(uo),receipts:L(uo),cursors:L(we(E,Il))},Zp={...Yp,isResumed:Ye,left:L(we(E,N))},Jp={...Zp,own:L(E),statements:L(ae(pr)),unused:I,silences:L(
we(_,zp))},Qp=R({...Jp,left:L(we(E,Il)),losses:Wd,outbox:Op,markers:L($i)}),sx=R(Jp),ox={numberings:[],aside:[],own:[]},ix=R(Zp),ax=R(Yp),cx=R({...Xp,heads:L(Vr),cursors:L(we(E,N))});function Ao({heads:r,
receipts:e,own:t,statements:n}){let s=new Map(n.flatMap(a=>or(a).map(({id:c})=>[`${a.value.tenure} ${c}`,a]))),o=new Set(t),i=a=>({...a,isOwn:o.has(a.id),statement:s.get(`${a.tenure} ${a.id}`)});return{
heads:r.map(i),receipts:e.map(i)}}function em(r){return ls.encode(ne(we(dt,Qp),[Gp,{...r,unused:0}]))}function Kl(r){try{let e=ls.decode(r.trim());if(e[0]===Gp)return Ue(Qp,e.subarray(1));if(e[0]===4)
return tm(Ue(sx,e.subarray(1)));if(e[0]===3)return $l(Ue(ix,e.subarray(1)));if(e[0]===2){let t=Ue(ax,e.subarray(1));return $l({...t,isResumed:t.cursors.length>0,left:[]})}if(e[0]===1){let t=Ue(cx,e.subarray(
1)),n=t.chain.records.filter(({kind:i})=>i==="Handoff").length,s=t.heads.map(i=>({...i,tenure:n})),o=rm(t.cursors);return $l({...t,heads:s,receipts:[],cursors:o,isResumed:o.length>0,left:[]})}}catch{}
throw new RangeError("this is not a saved group, or it is from another version")}function $l(r){return tm({...r,own:r.receipts.map(({id:e})=>e),statements:[],silences:[],unused:0})}function tm(r){return{
...r,left:rm(r.left),losses:ox,outbox:[],markers:[]}}function rm(r){return r.map(([e,t])=>[e,fn(t)])}var nm=72,fx=M.deadlineS-60;function sm({homeHint:r},e){let t=[...r?[r]:[],...e.filter(({server:n})=>n!==r?.server)];return{heads:[],homes:t.slice(0,M.mandateHomes),statements:[]}}async function om(r,e,t){
let{requester:n,reader:s,directory:o}=r,{value:i,hangUp:a}=await n.ask({kind:"Heads"},ks,{signal:ce()});a();let{heads:c,receipts:f}=Ao(s.saved()),l=f.toSorted((p,w)=>(w.statement?.value.time??0)-(p.statement?.
value.time??0)),u=[...c,...l].filter(p=>p.tenure===t&&p.id!==be),[h,d]=[[],new Set],m=M.mandateHeads*nm;for(let{stream:p,statement:w}of[{stream:o.group,statement:i.answer.statement},...u]){if(w?.value.
tenure!==t||d.has(p))continue;let[y,{length:b}]=[lx(w.value,n.time.guess()),ne(ae(pr),w)];if(!(!y.includes(p)||b>m)){m-=b;for(let k of y)d.add(k);if(h.push(w)===M.mandateStatements)break}}let g=new Set(
h.flatMap(or).map(({id:p})=>p));return{...e,statements:h,heads:u.filter(({id:p})=>!g.has(p)).slice(0,m/nm)}}function lx({heads:r,verdicts:e,request:t,tenure:n,time:s},o){let i=t?r.map(({stream:c})=>({
stream:c,time:s})):[],a=e.flatMap(c=>c.kind==="Committed"&&c.value.tenure===n?[c.value]:[]);return[...i,...a].filter(c=>o<=c.time+fx).map(({stream:c})=>c)}var Fa=5e3,ux=1024;async function Oo(r,e,t){try{return await t()}catch(n){if(n instanceof se&&await Wl(r,e))return t();throw n}}async function Wl(r,e){let t=r.directory.chain?.current;return t?.server===
e.server&&cm(r,t.number,e,ce())}async function am(r,e,t){let n=o=>r.requester.learnTime(o),s=o=>[n(o),zl(r,e,t,o).then(()=>n(o))];await Oo(r,t,()=>ht(s,1/0,ce()))}async function zl(r,e,t,n){do await It(
Fa,n);while(!await cm(r,e,t,n))}async function cm(r,e,t,n){let{user:s,directory:o}=r,i=o.chain?.tenures[e-1]?.server;if(!i)return!1;let a=s.cards.get(i)?.value,c=[...a?[{...a.hint,web:a.web}]:[],...o.
savedHints],f=null;for(let l=0;l<ux;l++){let u=await im(r,kr(r,t),e,f,n);if(u?.kind==="Chain")return o.learn(u.value,t.server).tenures[e]?.server===t.server;if(u?.kind!=="Parcel")break;let h=await im(
r,s.links.to(i,c),e-1,u.value,n);if(h?.kind!=="Parcel")break;f=h.value}return!1}async function im(r,e,t,n,s){let o=await Wt(r),i={server:e.server,group:o.group,tenure:t,parcel:n},a={kind:"Deliver",value:ar(
r.user,o).signed(v.delivery,i)};return(await ht(f=>[e.call(a,{signal:f}).catch(()=>null)],r.user.timeLimitMs+Fa,s))?.first??null}function ke(r,e){return r<<e|r>>>32-e}function Vl(r,e,t,n,s){let o=Bf(r,e,!1);if(e&&(Yr(o,t)||Yr(o,n)))throw new RangeError("output overlapping key or nonce is not supported");if(e&&s&&Yr(o,s))throw new RangeError("output overlapping AAD \
is not supported");return o}var fm=4194304,Ot=1/4194304,hx=1/4294967296;function lm(r,e){let t=0;for(let o=0;o<5;o++){let i=r[e+o]+t;t=Math.floor(i*Ot),r[e+o]=i-t*fm}let n=r[e+5]+t;t=Math.floor(n/1048576),r[e+5]=n-t*1048576;let s=r[e]+t*5;t=Math.floor(s*Ot),r[e]=s-t*fm;for(let o=1;o<
5;o++){let i=r[e+o]+t;t=i>>>22,r[e+o]=i&4194303}n=r[e+5]+t,t=n>>>20,r[e+5]=n&1048575,s=r[e]+t*5,t=s>>>22,r[e]=s&4194303,r[e+1]+=t}function dx(r){let e=r[6],t=r[7],n=r[8],s=r[9],o=r[10],i=r[11],a=20*t,
c=20*n,f=20*s,l=20*o,u=20*i;r[12]=e*e+t*u+n*l+s*f+o*c+i*a,r[13]=e*t+t*e+n*u+s*l+o*f+i*c,r[14]=e*n+t*t+n*e+s*u+o*l+i*f,r[15]=e*s+t*n+n*t+s*e+o*u+i*l,r[16]=e*o+t*s+n*n+s*t+o*e+i*u,r[17]=e*i+t*o+n*s+s*n+
o*t+i*e,lm(r,12)}function Gl(r,e,t){let n=r[0],s=r[1],o=r[2],i=r[3],a=r[4],c=r[5],f=r[6],l=r[7],u=r[8],h=r[9],d=r[10],m=r[11],g=r[12],p=r[13],w=r[14],y=r[15],b=r[16],k=r[17],S=20*l,O=20*u,U=20*h,T=20*
d,Y=20*m,q=20*p,F=20*w,J=20*y,j=20*b,$=20*k;for(let G=0;G<t;G+=8){let A=e[G],C=e[G+1],D=e[G+2],X=e[G+3],re=e[G+4],oe=e[G+5],ee=e[G+6],ve=e[G+7];n+=A&4194303,s+=(A>>>22|C<<10)&4194303,o+=(C>>>12|D<<20)&
4194303,i+=D>>>2&4194303,a+=(D>>>24|X<<8)&4194303,c+=X>>>14|262144;let Be=re&4194303,Ie=(re>>>22|oe<<10)&4194303,Pe=(oe>>>12|ee<<20)&4194303,Ve=ee>>>2&4194303,ot=(ee>>>24|ve<<8)&4194303,Qe=ve>>>14|262144,
Mt=n*g+s*$+o*j+i*J+a*F+c*q+Be*f+Ie*Y+Pe*T+Ve*U+ot*O+Qe*S,Ar=n*p+s*g+o*$+i*j+a*J+c*F+Be*l+Ie*f+Pe*Y+Ve*T+ot*U+Qe*O,Kr=n*w+s*p+o*g+i*$+a*j+c*J+Be*u+Ie*l+Pe*f+Ve*Y+ot*T+Qe*U,pn=n*y+s*w+o*p+i*g+a*$+c*j+Be*
h+Ie*u+Pe*l+Ve*f+ot*Y+Qe*T,Kn=n*b+s*y+o*w+i*p+a*g+c*$+Be*d+Ie*h+Pe*u+Ve*l+ot*f+Qe*Y,Wn=n*k+s*b+o*y+i*w+a*p+c*g+Be*m+Ie*d+Pe*h+Ve*u+ot*l+Qe*f,zn=Mt*Ot|0,Vn=Ar*Ot|0,Gn=Kr*Ot|0,Xn=pn*Ot|0,Gc=Kn*Ot|0,Xc=Wn*
Ot|0,Do=(Mt&4194303)+Xc*20,Fo=(Ar&4194303)+zn,jo=(Kr&4194303)+Vn,mn=(pn&4194303)+Gn,Ee=(Kn&4194303)+Xn,Se=(Wn&4194303)+Gc;n=(Do&4194303)+(Se>>>22)*20,s=(Fo&4194303)+(Do>>>22),o=(jo&4194303)+(Fo>>>22),
i=(mn&4194303)+(jo>>>22),a=(Ee&4194303)+(mn>>>22),c=(Se&4194303)+(Ee>>>22)}r[0]=n,r[1]=s,r[2]=o,r[3]=i,r[4]=a,r[5]=c}function ja(r,e,t,n,s,o=262144){let i=r[6],a=r[7],c=r[8],f=r[9],l=r[10],u=r[11],h=20*
a,d=20*c,m=20*f,g=20*l,p=20*u,w=r[0]+(e&4194303),y=r[1]+((e>>>22|t<<10)&4194303),b=r[2]+((t>>>12|n<<20)&4194303),k=r[3]+(n>>>2&4194303),S=r[4]+((n>>>24|s<<8)&4194303),O=r[5]+(s>>>14|o),U=w*i+y*p+b*g+k*
m+S*d+O*h,T=w*a+y*i+b*p+k*g+S*m+O*d,Y=w*c+y*a+b*i+k*p+S*g+O*m,q=w*f+y*c+b*a+k*i+S*p+O*g,F=w*l+y*f+b*c+k*a+S*i+O*p,J=w*u+y*l+b*f+k*c+S*a+O*i,j=U*Ot|0,$=T*Ot|0,G=Y*Ot|0,A=q*Ot|0,C=F*Ot|0,D=J*Ot|0,X=(U&4194303)+
D*20,re=(T&4194303)+j,oe=(Y&4194303)+$,ee=(q&4194303)+G,ve=(F&4194303)+A,Be=(J&4194303)+C;r[0]=(X&4194303)+(Be>>>22)*20,r[1]=(re&4194303)+(X>>>22),r[2]=(oe&4194303)+(re>>>22),r[3]=(ee&4194303)+(oe>>>22),
r[4]=(ve&4194303)+(ee>>>22),r[5]=(Be&4194303)+(ve>>>22)}function Xl(r,e,t,n,s,o){e&=268435455,t&=268435452,n&=268435452,s&=268435452,r.fill(0,0,6),r[6]=e&4194303,r[7]=(e>>>22|t<<10)&4194303,r[8]=(t>>>
12|n<<20)&4194303,r[9]=n>>>2&4194303,r[10]=(n>>>24|s<<8)&4194303,r[11]=s>>>14,o&&dx(r)}function um(r,e,t,n){lm(r,0);let s=r[0],o=r[1],i=r[2],a=r[3],c=r[4],f=r[5],l=s+5,u=l>>>22;l&=4194303;let h=o+u;u=
h>>>22,h&=4194303;let d=i+u;u=d>>>22,d&=4194303;let m=a+u;u=m>>>22,m&=4194303;let g=c+u;u=g>>>22,g&=4194303;let p=f+u;u=p>>>20,p&=1048575;let w=-u,y=~w;s=s&y|l&w,o=o&y|h&w,i=i&y|d&w,a=a&y|m&w,c=c&y|g&
w,f=f&y|p&w;let b=0;for(let k=0;k<4;k++){b=(k===0?(s|o<<22)>>>0:k===1?(o>>>10|i<<12)>>>0:k===2?(i>>>20|a<<2|c<<24)>>>0:(c>>>8|f<<14)>>>0)+e[k]+Math.floor(b*hx);let O=b|0;t[n+k*4]=O,t[n+k*4+1]=O>>>8,t[n+
k*4+2]=O>>>16,t[n+k*4+3]=O>>>24}}function Mo(r,e,t,n,s,o=20){let i=r[0],a=r[1],c=r[2],f=r[3],l=e[0],u=e[1],h=e[2],d=e[3],m=e[4],g=e[5],p=e[6],w=e[7],y=s,b=t[0],k=t[1],S=t[2],O=i,U=a,T=c,Y=f,q=l,F=u,J=h,j=d,$=m,G=g,A=p,C=w,D=y,X=b,re=k,
oe=S;for(let ve=0;ve<o;ve+=2)O=O+q|0,D=ke(D^O,16),$=$+D|0,q=ke(q^$,12),O=O+q|0,D=ke(D^O,8),$=$+D|0,q=ke(q^$,7),U=U+F|0,X=ke(X^U,16),G=G+X|0,F=ke(F^G,12),U=U+F|0,X=ke(X^U,8),G=G+X|0,F=ke(F^G,7),T=T+J|0,
re=ke(re^T,16),A=A+re|0,J=ke(J^A,12),T=T+J|0,re=ke(re^T,8),A=A+re|0,J=ke(J^A,7),Y=Y+j|0,oe=ke(oe^Y,16),C=C+oe|0,j=ke(j^C,12),Y=Y+j|0,oe=ke(oe^Y,8),C=C+oe|0,j=ke(j^C,7),O=O+F|0,oe=ke(oe^O,16),A=A+oe|0,
F=ke(F^A,12),O=O+F|0,oe=ke(oe^O,8),A=A+oe|0,F=ke(F^A,7),U=U+J|0,D=ke(D^U,16),C=C+D|0,J=ke(J^C,12),U=U+J|0,D=ke(D^U,8),C=C+D|0,J=ke(J^C,7),T=T+j|0,X=ke(X^T,16),$=$+X|0,j=ke(j^$,12),T=T+j|0,X=ke(X^T,8),
$=$+X|0,j=ke(j^$,7),Y=Y+q|0,re=ke(re^Y,16),G=G+re|0,q=ke(q^G,12),Y=Y+q|0,re=ke(re^Y,8),G=G+re|0,q=ke(q^G,7);let ee=0;n[ee++]=i+O|0,n[ee++]=a+U|0,n[ee++]=c+T|0,n[ee++]=f+Y|0,n[ee++]=l+q|0,n[ee++]=u+F|0,
n[ee++]=h+J|0,n[ee++]=d+j|0,n[ee++]=m+$|0,n[ee++]=g+G|0,n[ee++]=p+A|0,n[ee++]=w+C|0,n[ee++]=y+D|0,n[ee++]=b+X|0,n[ee++]=k+re|0,n[ee++]=S+oe|0}var Nr=Uint32Array.of(1634760805,857760878,2036477234,1797285236),Et=new Uint32Array(8),cr=new Uint32Array(3),un=new Uint32Array(4),px=un.subarray(1),hn=new Uint8Array(64),je=new Uint32Array(hn.buffer),
bm=new Uint8Array(4096),hm=new Int32Array(bm.buffer),Hr=new Float64Array(18),Dn=new Uint32Array(4),Yl=new Uint8Array(16);function nt(r,e){return r[e]|r[e+1]<<8|r[e+2]<<16|r[e+3]<<24}var mx=4294967294*64;function dm(r){if(r>mx)throw new Error("arx: counter overflow")}function pm(r,e,t){r.length!==32&&mt(r,32,"arx key");for(let n=0;n<
8;n++)Et[n]=nt(r,n*4);if(t){if(e.length!==24)throw new Error("arx: extended nonce must be 24 bytes");for(let n=0;n<4;n++)un[n]=nt(e,n*4);Mo(Nr,Et,px,je,un[0]),Et[0]=je[0]-Nr[0]|0,Et[1]=je[1]-Nr[1]|0,Et[2]=
je[2]-Nr[2]|0,Et[3]=je[3]-Nr[3]|0,Et[4]=je[12]-un[0]|0,Et[5]=je[13]-un[1]|0,Et[6]=je[14]-un[2]|0,Et[7]=je[15]-un[3]|0,cr[0]=0,cr[1]=nt(e,16),cr[2]=nt(e,20)}else{if(e.length!==12)throw new Error("arx: \
nonce must be 12 or 16 bytes");cr[0]=nt(e,0),cr[1]=nt(e,4),cr[2]=nt(e,8)}}function mm(r,e){let t=r.length,n=t-t%64,s=1;if(n>0)if(mr&&((r.byteOffset|e.byteOffset)&3)===0){let i=Ws(r),a=Ws(e),c=n/4;for(let f=0;f<
c;f+=16,s++){Mo(Nr,Et,cr,je,s);for(let l=0;l<16;l++)a[f+l]=i[f+l]^je[l]}}else for(let i=0;i<n;i+=64,s++){Mo(Nr,Et,cr,je,s),mr||Vs(je);for(let a=0;a<64;a++)e[i+a]=r[i+a]^hn[a]}let o=t-n;if(o>0){Mo(Nr,Et,
cr,je,s),mr||Vs(je);for(let i=0;i<o;i++)e[n+i]=r[n+i]^hn[i]}}function gm(r){let e=r.length,t=0;if(e>=128&&mr){let o=e-e%32;if((r.byteOffset&3)===0)Gl(Hr,new Int32Array(r.buffer,r.byteOffset,o/4),o/4),
t=o;else{for(;t<o;){let i=Math.min(4096,o-t);bm.set(r.subarray(t,t+i)),Gl(Hr,hm,i>>>2),t+=i}hm.fill(0)}}let n=e-e%16;for(;t<n;t+=16)ja(Hr,nt(r,t),nt(r,t+4),nt(r,t+8),nt(r,t+12));let s=e-n;if(s>0){je.fill(
0,0,4);for(let o=0;o<s;o++)hn[o]=r[n+o];ja(Hr,nt(hn,0),nt(hn,4),nt(hn,8),nt(hn,12))}}function wm(r,e,t,n,s){let o=e?e.length:0,i=mr&&(r.length>=128||o>=128);if(s){for(let a=0;a<4;a++)Dn[a]=nt(s,16+a*4)>>>
0;Xl(Hr,nt(s,0),nt(s,4),nt(s,8),nt(s,12),i)}else Mo(Nr,Et,cr,je,0),Dn[0]=je[4],Dn[1]=je[5],Dn[2]=je[6],Dn[3]=je[7],Xl(Hr,je[0]|0,je[1]|0,je[2]|0,je[3]|0,i);o>0&&gm(e),r.length>0&&gm(r),ja(Hr,o|0,Math.
floor(o/4294967296)|0,r.length|0,Math.floor(r.length/4294967296)|0),um(Hr,Dn,t,n)}function ym(r){Et.fill(0),cr.fill(0),un.fill(0),je.fill(0),Hr.fill(0),Dn.fill(0),r&&Yl.fill(0)}function xm(r){return r===
void 0?void 0:mt(r,void 0,"AAD").subarray(0,r.length)}function gx(r){return(e,t,n,...s)=>(Gs(s,!0),{encrypt(o,i){let a=xm(n),c=o.length;dm(c);let f=Vl(c+16,i,e,t,a),l=f.subarray(0,c);try{pm(e,t,r);let u=o;
return i&&Yr(o,l)&&o.byteOffset<l.byteOffset&&(l.set(o),u=l),mm(u,l),wm(l,a,f,c),f}finally{ym(!1)}},decrypt(o,i){let a=xm(n),c=o.length-16;dm(c);let f=Vl(c,i,e,t),l=o.subarray(0,c),u=o.subarray(c);try{
if(pm(e,t,r),wm(l,a,Yl,0),!Ei(u,Yl))throw new Error("invalid tag");let h=l;return i&&Yr(l,f)&&l.byteOffset<f.byteOffset&&(f.set(l),h=f),mm(h,f),f}finally{ym(!0)}}})}var vm=Si({blockSize:64,nonceLength:12,tagLength:16,withAAD:!0},gx(!1));var wx="00".repeat(64),yx=we(E,L($e));function $a(r){return{...r,entries:r.entries.slice(0,1)}}var qa=class{to;#e;#t;constructor(e,t=new bt){this.to=e,this.#e=t.public;try{let n=Sn.utils.toMontgomerySecret(
qe(t.exportSeed()));this.#t=Ge(td.getSharedSecret(n,Sn.utils.toMontgomery(qe(e))))}catch{this.#t=null}}seal(e){if(!this.#t)return $a(e);let t=e.entries.slice(1).map(({entry:c})=>c.signature),n=e.entries.
map((c,f)=>f?{...c,entry:{...c.entry,signature:wx}}:c),s=ne(yx,[v.submit({...e,entries:n}),t]),o=v.parcelKey({use:"parcel",shared:this.#t,receiver:this.to,salt:e.nonce}),a=vm(qe(o),new Uint8Array(12)).
encrypt(Rt(ne(I,s.length),s));return{...e,entries:n,sealed:{from:this.#e,parcel:{salt:e.nonce,bytes:a}}}}};var As=class extends Map{oldest=this.keys();trim(e){for(;this.size>e;)this.delete(this.oldest.next().value)}};function km(r,{recovery:e,appointment:t,number:n,key:s,signature:o}){return[[r,v.appointment([r,e]),t],[e,v.certificate({user:r,number:n,key:s}),o]]}function Em({author:r,content:e,annex:{signer:t},signature:n},s,o){
let i=t.kind==="Certified"?t.value:null,a=[...i?km(r,i):[],...e.kind==="Certify"?km(e.user,e.certificate):[]],c=f=>!o.has(f.join())&&o.add(f.join());return[[i?.key??r,s,n],...a.filter(c)]}var Ka=r=>[`Owner ${r}`,`Moderator ${r}`];function Wa({author:r,content:e}){return e.kind==="Expire"?`Retention ${e.retention_s}`:ql(e)?`Eraser ${r}`:Ba(e)?`Owner ${r}`:e.kind==="Purge"||e.kind==="Set"?
`Moderator ${r}`:null}function Sm(r,e){if(!e?.startsWith("Eraser"))return r.has(e);let t=n=>r.has(e.replace("Eraser",n));return t("Owner")||t("Moderator")&&r.has("Unguarded")}function Am({author:r,content:e}){
if(e.kind==="Create")return e.history==="Full"?Ka(r):[...Ka(r),"Floor"];if(e.kind==="PassOwnership")return Ka(e.user);if(e.kind==="SetRole")return e.role==="Moderator"?[`Moderator ${e.user}`]:[];let t=e.
kind==="Set"?e.value:null;return t?.kind==="RetentionS"&&t.value!==null?[`Retention ${t.value}`]:t?.kind==="Rule"?t.value.kind==="Guarded"&&!t.value.value?["Unguarded"]:[]:Cn(e)?["Floor"]:[]}function xx(r,{
joined:e,joined_at:t}){return Am(r).includes("Floor")&&Qd(r)<e&&r.deadline<=t+M.deadlineS}function Om(r,e,t,n,s){let[{group:o,records:i,tenures:a},c]=[r,e!==r.group],f=i[0]?.kind==="Genesis"?i[0].charter.
value:null,l=wa(c?e:f?.salt??""),h=(!c||l!==null||t?.floor===0n?n:[]).flatMap(({entry:p})=>p?.content.kind==="Purge"||p?.content.kind==="Expire"?[Wa(p)]:[]);if(t?.floor&&l==="Full"&&x(s.some(p=>xx(p,t)),
"Warrant"),h.length===0&&s.length===0)return;let d=i.flatMap(p=>p.kind==="Owner"?[p.change.value.owner]:[]),m=new Set(c||!f?[]:[f.owner,...d].flatMap(Ka));l===null&&m.add("Unguarded");let g=new Set(a.
map(({key:p})=>p));for(let p of s){let[{author:w,content:y},b]=[p,Am(p)],k=()=>c?Bn(o,p)===e:w===f?.owner,S=y.kind==="PassOwnership"&&c&&g.has(w);x(b.length>0&&(y.kind==="Create"?k():S||Sm(m,Wa(p))),"\
Warrant");for(let O of b)m.add(O)}x(h.every(p=>Sm(m,p)),"Warrant")}function za({stream:r,index:e,id:t}){return{stream:r,position:e,id:t}}function*Zl(r,e){for(let t=0;t<e&&r.left>0;t++){let n=r.left>=2?r.number(2):Number.POSITIVE_INFINITY;if(n>r.left)return yield null;
yield r.take(n)}}function Mm(r){return r.kind!=="Withheld"&&r.changes[0]?.kind==="Settings"}function Jl({entry:r},e){x(r?.content.kind!=="Expire"||r.content.retention_s===e.retention_s,"Entry")}var dn=class{chain;signed=[];isOwedASlot=!1;constructor(e){
this.chain=e}skip(e,t,n,s=!1){x(n!=="Full"&&!this.isOwedASlot,"Skipped");let o=cp(e,t);this.isOwedASlot=t.last.kind==="Id",x(o.stream===e.stream,"Head"),x(o.tenure===e.tenure,"Tenure");let[i,a]=[e.messages,
o.messages],c=n==="Heads"||s&&Hn(a)===Hn(i),f=a===i||c&&vs(a)>vs(i);return x(f&&o.roots.settings===e.roots.settings,"Skipped"),o}link(e,t,n=M.slots){return this.linkEach(e,[...Zl(new Nt(t),n+1)],n)}linkEach(e,t,n){
x(t.length>=1&&t.length<=n,"Range");let s=e,o=t.map(i=>{x(i,"Malformed");let a=Ue(nh,i);x(!(this.isOwedASlot&&Mm(a)),"Skipped"),this.isOwedASlot=!1;let c=fp(s,a),{header:f}=c,[l,u]=[this.chain.tenures[s.
tenure],this.chain.tenures[f.tenure]];s=c.tip,x(l&&u,"Tenure");let[{stream:h,position:d},m,g]=[f,s.previous,s.roots.settings],p=a.kind!=="Withheld"&&a.changes.some(({kind:k})=>k==="Roster"),w=f.class!==
"Message"&&f.class!=="Purge"&&!Mm(a),y={stream:h,position:He(u,d),index:d,id:m,header:f,settingsRoot:g,isSkippable:w,changesRoster:p};if(a.kind==="Withheld")return{...y,entry:null,purge:He(u,0n)+a.purge};
let{content:b}=a.entry;if(b.kind==="Loss"){let k=u.copied!==null&&u.number>l.number;x(k&&b.first_lost===He(l,d),"Tenure")}return this.checkEntry(a.entry,f),this.signed.push({entry:a.entry,digest:c.digest}),
Object.assign(y,{entry:a.entry,purge:a.kind==="Full"?null:He(u,0n)+a.purge})});return{tip:s,commits:o}}checkEntry(e,t){let{content:n}=e,{group:s,tenures:o}=this.chain;if(x(e.version>=ur&&e.version<=Zn,
"Malformed"),x(tp(s,e,t),"Entry"),n.kind==="Loss"&&n.owner&&x(t.stream===s&&n.owner.user===o[t.tenure]?.owner,"Entry"),x(!go(n)||e.author===o[t.tenure]?.key,"Author"),n.kind!=="Seal")return;let i=o[t.
tenure+1];x(n.position===t.position&&n.previous===t.previous,"Seal"),x(!i||n.server===i.server&&i.copied===null,"Seal")}walk(e,{span:t,skips:n},s=!1){let[o,i]=[[],new Nt(t.slots)],a=ip(this.chain.group,
e,t.opening);for(let f of Zl(new Nt(n),1/0)){x(f,"Malformed");let l=Ue(Mf,f),u=Math.min(Number(l.positions.start-a.tree.size),M.slots+1),h=this.linkEach(a,[...Zl(i,u)],M.slots-o.length);o.push(...h.commits),
a=this.skip(h.tip,l,"Messages",s)}let c=this.link(a,i.take(i.left),M.slots-o.length);return{tip:c.tip,commits:[...o,...c.commits],lastRun:a}}span(e,t,n=new Uint8Array,s=!1){let{tip:o,commits:i}=this.walk(
e.stream,{span:t,skips:n},s);return x(e.tree.descendsFrom(o.tree,t.closing),"Head"),i}single(e,t){let[n,...s]=this.span(e,t);return x(n&&s.length===0,"Shape"),n}justify(e,t,n,s){x(n.purges.length<=s.length,
"Shape");let o=n.purges.map(l=>this.single(e,l));Ql(s,o);for(let l of o)l.settingsRoot===e.roots.settings&&Jl(l,t);let[i,a]=[n.span.opening.position,s.at(-1)?.index??0n],c=({index:l})=>i<=l&&l<a,f=new Map(
[...o.filter(c),...s].map(l=>[l.index,l]));return s.splice(0,s.length,...[...f.values()].sort((l,u)=>Number(l.index-u.index))),o.filter(l=>!c(l))}warrant(e,t,n,s){Om(this.chain,e,t,n,s);for(let o of s)
this.signed.push({entry:o,digest:Lt(this.chain.group,e,o)})}async finish(){let e=new Set,t=this.signed.flatMap(({entry:n,digest:s})=>Em(n,s,e));return x(await ji(t),"Author"),Bd}};function Ql(r,e=[]){
let t=new Map([...r,...e].map(n=>[n.index,n]));for(let n of r){if(n.purge===null)continue;let s=t.get(n.purge-(n.position-n.index));x(s&&Im(s,n),"Withheld")}}function Rm(r){let e=({header:t,entry:n},s)=>{
let o=r[s-1];return o&&xa(o.header.messages,n)!==t.messages};return r.filter(e).at(-1)}function Tm(r){let e=r.filter(({header:t})=>t.class==="Purge");return r.map(t=>{let n=t.entry&&e.find(s=>Va(s,t));
return n?{...t,entry:null,purge:n.position}:t})}function Fn({entry:r},e){return r?.content.kind==="Add"?r.content.user===e?r.author:null:r?.content.kind==="Loss"?r.content.owner?.is_admitted&&r.content.
owner.user===e?r.author:null:r?.author===e&&["Create","Join","Accept"].includes(r.content.kind)?e:null}function Va(r,e){return e.header.class==="Message"&&Im(r,e)}function Im(r,e){let{entry:t}=r,{position:n,
header:s}=e;if(!t||r.stream!==e.stream||r.index<=e.index)return!1;let{content:o}=t;switch(o.kind){case"Retract":return o.position===n&&v.author([t.author,o.salt_hash])===s.author;case"Purge":return o.
ranges.some(({start:i,end:a})=>i<=n&&n<a);case"Expire":return s.class!=="Message"?!1:n<o.before&&Math.min(s.time+o.retention_s,2**32-1)<=r.header.time;default:return!1}}function Lm(r,e,{head:t,known:n,page:s}){let o=s&&bx(r,e,s),i=t??o;return i?[n&&{start:n.header.position,before:n.peaks,ids:[kt(n.header).id],closing:n.closing},o].flatMap(c=>c?[{...c,header:i.header,
peaks:i.peaks}]:[]):[]}function bx(r,e,t){try{let{commits:n,lastRun:s}=new dn(r).walk(e,t),[o,i]=[s.tree.size,n.at(-1)?.header],a=n.filter(({index:u})=>u>=o).map(({id:u})=>u),c=u=>u.peaks.map(({hash:h})=>h),
[f,l]=[c(s.tree),c(_m(s.tree,a.slice(0,-1)))];return i?{header:i,peaks:l,start:o,before:f,ids:a,closing:t.span.closing}:null}catch(n){if(n instanceof Te)return null;throw n}}function _m(r,e){return e.
reduce((t,n)=>t.push(n),r)}function Bm({header:r,peaks:e,start:t,before:n,ids:s,closing:o}){let[i,a]=[br.EMPTY.fill(r.position,e),br.EMPTY.fill(t,n)];return!a||i?.root()!==r.tree?!1:i.push(kt(r).id).descendsFrom(
_m(a,s),o)}function Ga({header:r,start:e,ids:t},{stream:n,position:s,id:o}){return n===r.stream&&(t[Number(s-e)]??o)!==o}function Cm(r){let e=Ue(Xr,r),t=us.verify(e.group,e.records);if(e.kind==="Branches"){let{group:u,records:h,current:d}=t,[m,g]=[e.first,e.second].map(p=>t.followedBy([p])?.last);return x(m&&g,"Signatur\
e"),x(m!==g&&e.first.kind!=="Loss"&&e.second.kind!=="Loss","NoConflict"),{stream:u,position:BigInt(h.length),tenures:[d.number,d.number]}}if(e.kind==="Fork"||e.kind==="OtherPast"){let[u,h]=[ka(t,e.first),
ka(t,e.second)],d=e.kind==="Fork"?vx(u,h):kx(u,h,e.past),[m,g]=[t.tenures[u.value.tenure],t.tenures[h.value.tenure]];return x(d&&m&&m.loss===g?.loss,"NoConflict"),{stream:d.stream,position:He(m,d.position),
tenures:[u.value.tenure,h.value.tenure]}}let n=ka(t,e.statement),{tenure:s}=n.value,{stream:o,entry:i}=e.seal,a=i.content;x(a.kind==="Seal","NoConflict");let c=Lt(t.group,o,i);x(i.author===t.tenures[s]?.
key&&St(i.author,c,i.signature),"Signature");let f=or(n).find(u=>u.stream===o&&u.position>a.position);x(f,"NoConflict");let l=He(t.tenures[s]??t.current,f.position);return{stream:o,position:l,tenures:[
s,s]}}function vx(r,e){let t=or(e);return or(r).find(({stream:n,position:s,id:o})=>t.some(i=>i.stream===n&&i.position===s&&i.id!==o))}function kx(r,e,t){let n=kt(t.header),s=e.value.heads.some(o=>vr(o,
n))&&Bm(t);return or(r).find(o=>s&&Ga(t,o))}var Ex=4096,Xa=class{first;latest;wasSet=!1;lie;constructor(e,t){this.first=e,this.latest=e,this.lie=t}set(e){this.latest=e,this.wasSet=!0}claim(e){e!==void 0&&(x(this.latest===void 0||this.latest===e,
this.lie),this.latest=e,this.wasSet||(this.first=e))}};function Nm({entry:r,settingsRoot:e}){if(!(r?.content.kind!=="Set"||r.content.value.kind!=="History"))return{isFull:r.content.value.value==="Full",
rootAfter:e}}function Hm(r,e){return r&&e?e.isFull===(r===e.rootAfter):void 0}var Ya=class{tenure=0;edges=new Map;check(e,{state:{tip:t,settings:n},member:{floor:s,joined:o},page:i}){let[a,c]=[i[0],i.
at(-1)];if(!a||!c)return;this.tenure!==e.current.number&&this.edges.clear(),this.tenure=e.current.number;let[f,l]=[this.edges.get(a.header.previous),this.edges.get(c.id)],u=new Xa(f?.retentionS,"Entry"),
h=new Xa(f?.isFull,"Membership"),d=f?.root;for(let g of i){let[p,w]=[g.entry?.content,Nm(g)];if(p?.kind==="Create")for(let b of[u,h])b.set(void 0);h.claim(Hm(d,w)),w&&h.set(w.isFull),p?.kind==="Set"&&
p.value.kind==="RetentionS"&&u.set(p.value.value),p?.kind==="Expire"&&u.claim(p.retention_s),d=g.settingsRoot,d===t.roots.settings&&(u.claim(n.retention_s),h.claim(n.full_since!==null)),g.index===o&&o>
0n&&h.claim(s<o);let y=this.edges.get(g.id);u.claim(y?.retentionS),h.claim(y?.isFull),h.claim(Hm(d,y?.next))}this.edges.size>=Ex&&this.edges.clear();let m=Nm(a);this.edges.set(a.header.previous,{...f,
retentionS:u.first,isFull:h.first,next:m}),this.edges.set(c.id,{...l,retentionS:u.latest,isFull:h.latest,root:d})}};var eu=M.slots,tu=class{last=null;users=new Set;check({header:e,entry:t,position:n,id:s},o){let{last:i,users:a}=this;if(i&&n<=i.position||((i?.id!==e.previous||e.class==="Seal"||a.size===eu)&&a.clear(),
this.last={position:n,id:s},!t))return;let[{author:c,content:f},l]=[t,an(t)],u=Wa(t)!==null&&!(f.kind==="Set"&&f.value.kind==="Key");x(!(u&&a.has(c)&&c!==o),"Entry"),f.kind==="SetRole"&&f.role==="Memb\
er"?a.add(f.user):f.kind==="SetRole"||f.kind==="PassOwnership"?a.delete(f.user):f.kind==="Loss"?a.clear():l&&a.add(l)}},Er=class{entries=new As;rights=new Map;deposed=new Map;settings=new Ya;check(e,t){
for(let n of t){this.checkOnce(e,n),this.checkRight(e,n);let s=this.deposed.get(n.stream)??new tu;this.deposed.set(n.stream,s),s.check(n,e.tenures[n.header.tenure]?.key)}}checkPage(e,t){this.check(e,t.
page),this.settings.check(e,t)}leave(e){this.rights.delete(e),this.deposed.delete(e)}checkOnce(e,{header:t,entry:n,position:s}){if(t.tenure!==e.current.number||n&&go(n.content))return;let o=`${t.tenure}\
 ${t.entry} ${t.author}`;x((this.entries.get(o)??s)===s,"Entry"),this.entries.set(o,s),this.entries.trim(eu)}checkRight(e,{header:t,entry:n,stream:s,id:o}){t.position===0n&&!this.rights.has(s)&&this.rights.
set(s,{last:t.previous,roles:new Map,retentionS:null,rules:wf});let i=this.rights.get(s);if(i?.last===t.previous){if(n){let[a]=e.records,c=s===e.group&&a?.kind==="Genesis"?a.charter.value.owner:void 0,
f=n.author===e.tenures[t.tenure]?.key;x(Sx(i,n,c)||f&&Ax(i,n),"Entry"),Mx(i,n)}i.last=o,i.roles.size>eu&&this.rights.delete(s)}}};function Sx({roles:r,retentionS:e,rules:t},{author:n,content:s},o=n){return s.
kind==="Create"?n===o:s.kind==="Expire"?s.retention_s===e:Cp(t,s,r.get(n)??"Member")?!1:Ba(s)?r.get(n)==="Owner":!Ox(s)||r.has(n)}function Ax({roles:r,rules:e},{content:t}){if(t.kind!=="PassOwnership")
return!1;let n=e.heir?e.heir===t.user:r.size===0||r.has(t.user);return![...r.values()].includes("Owner")&&n}function Ox(r){return r.kind==="Set"?r.value.kind!=="Key":["Add","Offer","Kick","Ban","Unban",
"Invite","Revoke","Purge","PauseInvite","RateInvite"].includes(r.kind)}function Mx(r,e){let[{roles:t},{author:n,content:s},o]=[r,e,an(e)];if(r.rules=_a(r.rules,e),o&&t.delete(o),s.kind==="Create"&&t.set(
n,"Owner"),s.kind==="SetRole"&&s.role==="Member"?t.delete(s.user):s.kind==="SetRole"&&t.set(s.user,s.role),s.kind==="PassOwnership"&&t.has(n)&&t.set(n,"Moderator"),s.kind==="PassOwnership"&&t.set(s.user,
"Owner"),s.kind==="Loss"&&s.owner){for(let i of t.keys())t.set(i,"Moderator");t.set(s.owner.user,"Owner")}s.kind==="Set"&&s.value.kind==="RetentionS"&&(r.retentionS=s.value.value)}var Rx=4096,Za=class{receipts=new la;disputed=new Map;hindsight=new Er;proof=null;heads=new As;record(e,t,n=[]){let{tenure:s}=t.value;for(let o of or(t))this.note(e,o,s,t);for(let o of n)this.note(e,za(
o),s,null);this.heads.trim(Rx)}receive(e){let{tenure:t,verdicts:n}=e.value;for(let s of n)s.kind==="Committed"&&this.receipts.receive(s.value,{...kt(s.value),tenure:t,isOwn:!0,statement:e})}beyondSeal({
group:e,records:t},n,{stream:s,position:o,entry:i}){let a=n.statement??this.heads.get(`${s} ${n.position}`)?.statement;return!a||!i||n.stream!==s||n.position<=o?null:ne(Xr,{kind:"BeyondSeal",group:e,records:t,
statement:a,seal:{stream:s,entry:i}})}keepProof(e,t,n){if(n.kind!=="Snapshot")return;let[{group:s,records:o},i]=[e,n.statement],a=i.value.heads.flatMap(({stream:c},f)=>{let[l,u]=[n.streams[f],[t.get(c)??
[],this.receipts.of(c)].flat()];return(l?Lm(e,c,l):[]).flatMap(h=>u.flatMap(d=>d.statement&&Ga(h,d)?[{first:d.statement,past:h}]:[]))});for(let{first:c,past:f}of a.sort((l,u)=>u.first.value.tenure-l.first.
value.tenure)){let l=ne(Xr,{kind:"OtherPast",group:s,records:o,first:c,second:i,past:f});try{this.proof={evidence:l,tenures:Cm(l).tenures};return}catch(u){if(!(u instanceof Te))throw u}}}clear(){this.
hindsight=new Er;for(let e of[this.heads,this.disputed,this.receipts])e.clear()}forget(e,t){this.hindsight=new Er,this.receipts.remove(e,n=>n.tenure===t);for(let[n,{signer:s}]of this.heads)n.startsWith(
e)&&s===t&&this.heads.delete(n)}note({group:e,records:t},n,s,o){let{stream:i,position:a,id:c}=n;if(this.disputed.has(i))return;let f=`${i} ${a}`,l=this.heads.get(f),u=l?.statement,h=m=>new Ne(m&&o?ne(
Xr,{kind:"Fork",group:e,records:t,first:m,second:o}):null);if(l&&l.id!==c)throw h(u);let d=this.receipts.of(i).find(m=>m.position===a&&m.id!==c);if(d)throw h(d.statement);u||this.heads.set(f,{id:c,signer:s,
statement:o})}};var Pm=120,Um=2;function Os(r){return r==="DeadlinePassed"||r==="DeadlineTooFar"}var Ja=class r{user;directory;router;sealer;ledger=new Za;losses=new ua;time=new Pa;constructor(e,t,n){this.user=e,this.
directory=t,this.router=n}get chain(){return this.directory.chain}get breaks(){return this.directory.breaks}blank(){return new r(this.user,this.directory,this.router)}get userKey(){return this.user.key.
public}get timeLimitMs(){return this.user.timeLimitMs}get restsOnVouches(){return this.router.corroboration.hasTakenVouch&&!this.router.isRelayed}deadline(){return this.time.guess()+Pm}isStale({entry:e}){
return e.deadline<this.time.guess()+Pm/2}async ask(e,t,n){let s=typeof e=="function"?e:()=>e,{kind:o}=s(),i=["Open","Heads","Homes","HandOff"].includes(o)?"live":"history";for(let a=0;;){let c=await this.
exchange(i,n,h=>{let{ask:d,request:m}=this.sign(s(),h,this.deadline());return{request:m,async verify(g,p){if(p.kind!=="Verdicts"||p.value.value.verdicts[0]?.kind!=="Refused"){let b=await t(g,d,p);return{
statement:b.statement,value:b}}let{statement:w,verdict:y}=Ea(g,d,p);if(x(y.kind==="Refused","Shape"),y.value==="WrongHome")throw new Z(y.value);return{statement:w,refusal:Gr(y.value)}}}}),{answer:f,chain:l}=c.
value,u=l.current.record===this.directory.chain?.current.record;if(u&&"value"in f)return{...c,value:{...c.value,answer:f.value}};if(c.hangUp(),u&&"refusal"in f&&(!Os(f.refusal)||++a>Um))throw new Z(f.
refusal)}}async submit(e,t,n=!1){return(await this.verdictsOn(e,t,n)).results}async turnFor(e,t){return li((await this.verdictsOn([e],t,!1)).statement.value.verdicts[0])}seal(e){let t=this.directory.chain?.
current.key;return!t||e.entries.length<2?$a(e):(this.sealer?.to!==t&&(this.sealer=new qa(t)),this.sealer.seal(e))}async verdictsOn(e,t,n){let{value:s,hangUp:o}=await this.exchange("live",t,f=>{let l=this.
homeToBring(e,f),u={...this.address(f),nonce:Zt(16),entries:e,home:l,sealed:null},h=d=>n&&d.kind==="Verdicts"&&d.value.value.verdicts.length===1;return{request:{kind:"Submit",value:n&&this.directory.isRelay(
f)?this.seal(u):u},verify:(d,m)=>up(d,h(m)?$a(u):u,m)}});o();let{answer:i,chain:a,breaks:c}=s;c===this.breaks&&this.ledger.receive(i.statement);for(let[f,l]of i.statement.value.verdicts.entries()){let[
u,h]=[e[f],l.kind==="Committed"?l.value:null],d=h&&a.tenures[h.tenure];d&&u?.entry.author===this.userKey&&this.losses.noteOwn(d.record,He(d,h.position),h.time,u)}return i}async presentKey(e){for(let t=0;;t++){
let{value:n,hangUp:s}=await this.exchange("live",e,a=>{let{ask:c,request:f}=this.sign({kind:"Heads"},a,this.deadline(),this.user.key.certificate),l=u=>u.kind==="Verdicts"&&u.value.value.verdicts.length>
0;return{request:f,verify:(u,h)=>(l(h)?Ea:ks)(u,c,h)}});s();let[o]=n.answer.statement.value.verdicts,i=o?.kind==="Refused"?Gr(o.value):null;if(!i||i==="WrongHome"||i==="WrongKey")return{later:Af(o,"Wr\
ongKey"),mayRead:!i};if(!Os(i)||t===Um)throw new Z(i)}}askTime(e,t){return this.attempt(this.timeQuestion(e),e,t)}async learnTime(e){(await this.exchange("live",{signal:e},t=>this.timeQuestion(t))).hangUp()}timeQuestion(e){
let{ask:t,request:n}=this.sign({kind:"Open",joins:[],wants:[],tail:null,home:null},e,0);return{request:n,verify:(s,o)=>Ea(s,t,o)}}sign(e,t,n,s=this.user.key.credential){let{key:o}=this.user,i=e.kind===
"Open"?{...e,home:this.homeToBring(e.joins,t)}:e,a=Zt(16),c=v.nonce(a).slice(0,32),f={...this.address(t),nonce:c,user:o.public,via:t,expires:n,operation:i,certificate:s};return{ask:f,request:{kind:"As\
k",ask:o.signed(v.ask,f),secret:a}}}homeToBring(e,t){let{homeHint:n}=this.user;return!t&&e.some(({entry:s})=>ep(s.content)===n?.server)?n:null}address(e){let{group:t,tenure:n,chain:s}=this.directory;return{
group:t,tenure:n,record:e?null:s?.tenures[n]?.record??null}}async exchange(e,t,n){let s=await this.router.exchange(e,t,(c,f)=>this.attempt(n(c),c,f));this.directory.isKnownAtHome||=s.isViaHome;let{answer:o,
chain:i,breaks:a}=s.value;try{a===this.breaks&&this.ledger.record(i,o.statement)}catch(c){throw s.hangUp(),c}return this.time.set(o.statement.value.time),s}attempt({request:e,verify:t},n,s){let{directory:o}=this,
{tenure:i,chain:a,breaks:c}=o,f=async d=>{let m=ca(d);m.kind==="Chain"&&o.learn(m.value,a?.current.server);let g=m.kind==="Verdicts"?m.value:"statement"in m?m.statement:null;if(o.tenure>i&&(g?.value.tenure??
i)<o.tenure||c!==o.breaks)return null;let p=o.usable;if(m.kind==="Chain"&&p&&p.current.record!==a?.current.record)return null;if(!p||m.kind==="Chain")throw new wr;return{answer:await t(p,m),chain:p,breaks:c}};
if(!n)return{request:e.kind==="Ask"?{kind:"Ask",value:e.ask}:e,accept:f};let l=a&&!o.isKnownAtHome&&a.records.length<=M.handedRecords,u=Math.min(Math.max(s,0),2**32-1),h=l?o.known:null;return{request:{
kind:"ViaHome",lookup:o.lookup(n),request:e,time_left_ms:u,chain:h},accept:f}}};var Tx={Declined:"the target server declined the group",Stalled:"the target server could not be reached, or stalled",CopyFailed:"the target server's copy did not verify",Incompatible:"the target serve\
r speaks another wire version than the group's authority",NoRoom:"the target server has no room for the group",Clocks:"the servers' clocks rule it out"},jn=class extends Error{outcome;name="HandoffFai\
led";constructor(e){super(`the handoff was abandoned: ${Tx[e.kind]}; check with the target's operator and order it again`),this.outcome=e}},ru=class extends Error{name="HandoffUnknown";constructor(e){
super("the handoff may or may not go on; order it again, or see who governs",{cause:e})}};async function ec(r,e,t){let{chain:n,homes:s}=await Oo(r,e,()=>zt(r)),o=n.current.server===e.server&&t!=="NewT\
enure",i=n.current;if(o)await nu(r,n,e);else{let a=sm(r.user,s),c=t==="MoveDespiteLoss"?a:await om(r,a,n.current.number);i=await new Qa(r,n,e).carryOut(c)}r.directory.expect(0,[e]);try{return await am(
r,i.number,e),i}catch(a){throw o||a instanceof Ne?a:new On(a)}finally{await Ix(r,s)}}async function nu(r,e,t){await new Qa(r,e,t,be).ask(null,ce())}var Qa=class{parts;chain;target;tenure;order;constructor(e,t,n,s=n.
server){this.parts=e,this.chain=t,this.target=n,this.tenure=t.tenures.length,this.order=ar(e.user,t).signed(v.order,{...ko(t),tenure:this.tenure,server:s})}async carryOut(e){let t=await this.attempt(e).
catch(s=>s),n=this.parts.directory.chain?.tenures[this.tenure];if(n?.server!==this.target.server)throw t??new Z("StaleChain");if(n.copied!==null)throw new Z("StaleChain");return n}async ask(e,t){let[{
directory:n,requester:s},{order:o,target:i}]=[this.parts,this],a=()=>{if(n.tenure>=this.tenure)throw new Z("StaleChain");return{kind:"HandOff",order:o,target:i,attempt:e}},{value:c,hangUp:f}=await s.ask(
a,bp,{signal:t,kind:"Direct"});f();let{verdict:l}=c.answer;if(l.kind==="Handoff")throw new jn(l.value);return l.value}async attempt(e){let{parts:t,chain:n,target:s,tenure:o}=this,i=await this.ask(null,
ce());if(s.server===n.current.server)return this.outcomeOf(i,ce());let a=await this.mandate(i,e);a||t.directory.expect(0,[s]);try{return await ht(f=>[this.outcomeOf(i,f),zl(t,o,s,f)],1/0,ce())}catch(c){
if(t.directory.tenure>=o||!Dm(c))throw c;if(!a)await this.mandate(i,null);else if(c instanceof jn&&c.outcome.kind==="Declined"){if(rt(a,"Full"))throw new jn({kind:"NoRoom"});if(!(a instanceof Fe))throw new jn(
{kind:"Stalled"})}throw c}}mandate(e,t){let{parts:n,chain:s,target:o}=this,i={server:o.server,group:s.group,records:s.records,attempt:e,terms:t},a=ar(n.user,s).signed(v.mandate,i);return lt(kr(n,o),{kind:"\
Mandate",value:a},"Done",n.user.timeLimitMs).then(()=>null,c=>c)}async outcomeOf(e,t){for(;;)try{await this.ask(e,t).catch(n=>{if(n instanceof se)return this.ask(null,t);throw n})}catch(n){throw Dm(n)||
n instanceof Ne?n:new ru(n)}}};function Dm(r){return r instanceof jn||r instanceof Z&&!Os(r.refusal)}async function Ix(r,e){let[{user:t,directory:n},s]=[r,await Wt(r)];if(s.owner!==t.key.public)return;
let o=[...n.sourceLinks(),...e.map(c=>kr(r,c)),...t.home?[t.home]:[]],i=new Map(o.map(c=>[c.server,c]));i.delete(s.current.server);let a=[...i].map(([c,f])=>{let l=ar(t,s).signed(v.endorsement,{server:c,
group:s.group,chain:n.known});return $t(({signal:u})=>f.call({kind:"Endorse",value:l},{signal:u}),Fa,ce())});await Promise.all(a)}async function tc(r,e){e&&r.directory.expect(0,[e]);try{return await(e?Oo(r,e,()=>su(r)):su(r))}catch{let t=e?kr(r,e):Sa(r);return Ro(r,t,await ln(r,t).catch(()=>Wt(r)))}}async function Ro(r,e,t,n=t){
let{user:s,directory:o}=r,i=ar(s,t).signed(v.lossOrder,Lx(t,e.server,n)),[a,c]=[{skipped:0,records:t.records,card:null},Aa(s,v.lossOrder(i.value))],f={kind:"Reopen",chain:a,order:i,cosignature:c},l={kind:"\
Chain",group:t.group,known:t.records.length,last:null};await lt(e,l,"Chain",s.timeLimitMs).catch(()=>{});let{value:u}=await lt(e,f,"Chain",s.timeLimitMs).catch(m=>{throw rt(m,"Stopped")?new At:m}),h=t.
rival(u)?.chain;if(h&&t.contest(h)!=="Wins"&&!i.value.overrules)return Ro(r,e,t,h);let d=o.learn(u,e.server);if(d.last===t.last)throw new Fe({kind:"NotAllowed"});return d.current.copied!==null&&!t.has(
d.current.record)?su(r):Ro(r,e,d)}function Lx(r,e,t){let n=r.hashes.findIndex((i,a)=>i!==(t.hashes[a]??i)),s={version:hr,group:r.group,after:r.lastStrong,server:e,overrules:null};if(n<0)return s;let o=ne(
L(gt),r.records.slice(n));return{...s,after:t.lastStrong,overrules:{shared:n,records:o,owner:r.owner,...r.provisions}}}async function su(r){return await r.requester.learnTime(ce()),(await Wt(r)).current}
async function Fm(r,e){let t=Un(r.user,(await zt(r)).chain);if(t.provisions.has_standing_order===e)return;if((await Ss(r,t,{kind:"StandingOrder",value:e})).provisions.has_standing_order!==e)throw new Z(
"StaleChain")}async function qm(r,e){let[{user:t,directory:n},{chain:s,homes:o},i]=[r,await zt(r),e?.server??null],a=!e||`${o[0]?.addresses}`==`${e.addresses}`;if(Un(t,s).provisions.standby===i&&a)return;let c=await Ss(
r,s,{kind:"Standby",value:i},e);if(c.last===s.last&&(n.card&&await nu(r,s,n.card.value.hint),e))throw new Fe({kind:"NotAllowed"});if(c.provisions.standby!==i)throw new Z("StaleChain");e&&n.expect(0,[e])}
async function $m(r,e){let{user:t}=r,{group:n,records:s,provisions:o}=Un(t,await Wt(r));if(!o.standby)return null;let i=e?.server===o.standby?e:await Wm(r,o.standby),a={skipped:0,records:s,card:null},
c=t.key.first.signed(v.endorsement,{server:i.server,group:n,chain:a}),f={kind:"Lag",word:c,cosignature:Aa(t,v.endorsement(c.value))};return{server:i,lagS:(await lt(kr(r,i),f,"Lag",t.timeLimitMs)).value}}
async function Km(r,e){let{user:t,directory:n}=r,s=e??await Wm(r,jm(await Wt(r)));n.expect(0,[s]);let[o,i]=[kr(r,s),n.chain],a=i?.owner===t.key.public&&jm(i)===s.server,c=Un(t,a?i:await ln(r,o));if(c.
provisions.standby===s.server)return Ro(r,o,c);if(c.current.server===s.server)return tc(r,s);throw new Z("NoSuchTarget")}function jm({provisions:r,current:e,records:t}){let s=t.flatMap(o=>o.kind==="Am\
endment"?[o.amendment.value.change]:[]).some(({kind:o,value:i})=>o==="Standby"&&i===e.server);return r.standby??(e.copied!==null&&s?e.server:null)}async function Wm(r,e){if(!e)throw new Z("NoSuchTarge\
t");let t=s=>s.server===e,n=r.directory.hints.find(t)??(await zt(r)).homes.find(t);if(!n)throw new Z("StaleChain");return n}var rc=class extends Na{handOff(e){return ec(this.parts,e,"NewTenure")}moveTo(e){return ec(this.parts,e,"Move")}moveDespiteLoss(e){return ec(this.parts,e,"MoveDespiteLoss")}finishHandoff(e){return Wl(
this.parts,e)}async passOwnership(e,t){let n=e===this.id?(await zt(this.parts)).chain:null,s=n&&ar(this.parts.user,n).signed(v.ownerChange,{...ko(n),owner:t});return this.write(e,{kind:"PassOwnership",
user:t,record:s})}protectOwnership(){return Eo(this.parts)}setStandby(e){return qm(this.parts,e)}standby(e){return $m(this.parts,e)}rescue(e){return Km(this.parts,e)}reopen(e){return tc(this.parts,e)}setStandingOrder(e){
return Fm(this.parts,e)}};var nc="ff".repeat(32);function To(r){return BigInt(`0x${r}`)}function zm(r){return r===nc?null:(To(r)+1n).toString(16).padStart(64,"0")}function qn(r,e,t,n,s=o=>o){let i=(Array.isArray(n)?n.map(h=>({
first:h,last:h})):[n]).map(({first:h,last:d})=>[To(h),To(d)]),a=(h,d,m)=>h.filter(([g,p])=>d<=p&&m>=g),c=v.mapLeaf(r),f=[],l=0;function u(h,d,m){let g=e[l++];if(!g)return null;let p=a(m,h,d);switch(g.
kind){case"Empty":return be;case"Pruned":return p.length>0?null:g.value;case"Leaf":{let w=To(v.mapPath(g.key));return w<h||w>d?null:(a(p,w,w).length>0&&f.push([g.key,g.value]),c([g.key,s(g.value)]))}case"\
Branch":{if(h===d)return null;let w=(h+d)/2n,y=u(h,w,p),b=y&&u(w+1n,d,p);return y&&b&&v.mapBranch([y,b])}}}return u(0n,To(nc),i)===t&&l===e.length?f:null}function Vm(r,e,t,n){let{operation:s}=e;x(n.kind==="Listing"&&s.kind==="List","Shape");let o=Cr(r,v.ask(e),n.statement),{heads:i}=o.value,{header:a,roots:c,through:f,rows:l}=n,u=kt(a);x(i.length===1&&
vr(u,i[0])&&u.stream===s.stream,"Head"),x(v.state(c)===a.state,"Link.Roots"),x(l.kind===t,"Shape");let h={first:s.from,last:f},d=l.kind==="Roster"?_x(qn(dr,l.value,c.roster,h,_n)):l.kind==="Bans"?qn(N,
l.value,c.bans,h):qn(ei,l.value,c.invites,h);return x(d,"Rows"),x(d.length>0||f===nc,"Range"),{statement:o,head:u,rows:d,next:zm(f)}}function _x(r){return r?.every(([,e])=>sn(e.naming))?r:null}function Gm(r,e,t){let[{operation:n},{statement:s,verdict:o}]=[e,cn(r,e,t)];x(n.kind==="Offers"&&o?.kind==="Offers","Shape");let i=o.value,a=({circle:c,name:f},l)=>c>(i[l-1]?.circle??n.after)&&Ze(f,M.
streamNameBytes);return x(i.every(a),"Shape"),{statement:s,offers:i,next:i[M.offers-1]?.circle??null}}function Xm(r,e,t){x(t.kind==="Verdicts","Shape");let n=Cr(r,v.ask(e),t.value),{heads:s,verdicts:o}=n.value,[{operation:i},[a]]=[e,o];x(s.length===0&&o.length===1,"Shape"),x(i.kind==="Seal"&&a?.kind===
"Seal","Shape");let[{stream:c,tenure:f},l]=[i,a.value];return l?(x(l.content.kind==="Seal"&&l.author===r.tenures[f]?.key,"Seal"),x(St(l.author,Lt(r.group,c,l),l.signature),"Seal"),{statement:n,seal:{stream:c,
position:l.content.position,entry:l}}):{statement:n,seal:null}}function ou(r,e){let{members:t}=r.roots,n=r.tree.size-vs(r.messages)-t;return{head:yo(r),settings:e,members:t,edits:n<0n?0n:n,tip:r}}function sc(r){return r.kind==="Read"?r.value:r.kind==="Members"?r.
want:null}async function Io(r,e,t,n,s){let{operation:o}=e,i=sc(o);x(n.kind==="Snapshot"&&(o.kind==="Open"||i),"Shape");let a=Cr(r,v.ask(e),n.statement),{heads:c}=a.value,f=a.value.verdicts.at(-1),l=f?.
kind==="Pages"?f.value:null,u=a.value.verdicts.slice(0,l?-1:void 0),h=u.at(-1),d=new Map(h?.kind==="Returns"?h.value:[]);h?.kind==="Returns"&&u.pop();let m=o.kind==="Open",g=new Map((m?o.wants:i?[i]:[]).
map(T=>[T.stream,T]));x(u.length===(m?o.joins.length:0),"Shape");let p=u.map(T=>(x(T.kind==="Joined"||T.kind==="Refused","Shape"),T.kind==="Refused"?Gr(T.value):null));x(new Set(c.map(T=>T.stream)).size===
c.length&&n.streams.length===c.length,"Shape"),m?x((c[0]?.stream??r.group)===r.group,"Shape"):x(c.length===1&&c[0]?.stream===i?.stream,"Shape");let w=new dn(r),y=0,b=n.streams.map((T,Y)=>{let q=c[Y],F=q&&
g.get(q.stream),J=F!==void 0&&np(F.window),{tip:j,commits:$}=Hx(r,w,T,q,J);x(ha(T.settings)===j.roots.settings&&sn(...T.settings.namings),"Settings");let G=new Ln(T.settings.losses,He(r.current,0n));x(
G.fits(j.tree.size),"Settings");let A=Px(e.user,j,T),C=o.kind==="Members"?o.users.map(Ie=>v.mapPath(Ie)):null,D=C?qn(dr,T.membership,j.roots.roster,C,_n):[];x(D?.every(([,Ie])=>sn(Ie.naming)),"Rows");
let X=d.get(j.stream);x(X===void 0||A.floor<=X&&X<A.joined,"Membership");let oe=m&&(j.stream===r.group||(F?.known??null)!==null)?Dx(r,w,j,T):null;Fx(j,A,T,t.get(j.stream));let ee=$??(T.page?w.span(j,T.
page.span,T.page.skips,J):[]),ve=[...ee],Be=T.page?w.justify(j,T.settings,T.page,ee):[];new Er().checkPage(r,{state:{tip:j,settings:T.settings},member:A,page:ee});for(let Ie of ee)Ux(r,Ie,e.user,A,T.settings),
x(Ie.position===G.position(Ie.index),"Seal");return(T.page||y<M.pagesWeight)&&jx(ee,F?.window??Kt(0),A.floor,j.tree.size),w.warrant(j.stream,A,[...ee,...Be],T.warrants),T.page&&(y+=Nx(T.page)),{tip:j,
settings:T.settings,member:A,rows:D??[],numbering:G,seal:oe,page:ee,sent:ve}});x(Bx(b.map(({sent:T})=>T))===l,"Pages");let k=b[0]?.page.at(-1);k&&s?.(k.position+1n);let S=await w.finish(),O=b.map(({tip:T,
settings:Y,member:q,rows:F,numbering:J,seal:j,page:$})=>({state:ou(T,Y),member:q,rows:F,numbering:J,firstJoined:d.get(T.stream)??q.joined,seal:j&&S(j),page:$.map(G=>S(Cx(G,J)))})),U=O.length===xn;return{
statement:a,refusals:p,streams:O,mayOmitCircles:U,disputed:[]}}function Ym(r,e){let t=r.streams.filter(e).map(({state:n})=>n.head.stream);return{...r,streams:r.streams.filter(n=>!e(n)),disputed:t}}function Bx(r){
let e=r.map(t=>{let n=t.flatMap(({purge:o},i)=>o===null?[]:[[BigInt(i),xe(o)]]),s=t.flatMap(({index:o},i)=>{let a=t[i+1]?.index??o;return a>o+1n?[[o+1n,a]]:[]});return t[0]?{start:t[0].index,count:BigInt(
t.length),withheld:n,skipped:s}:null});return e.some(Boolean)?v.pages(e):null}function Cx(r,e){return r.purge===null?r:{...r,purge:e.position(xe(r.purge))}}function Nx({span:r,skips:e,purges:t}){return[
r,...t].reduce((n,{slots:s})=>n+s.length+1536,e.length)}function Hx(r,e,t,n,s){let o=a=>{x(a&&vr(kt(a),n),"Head"),x(Pn(a)===r.current.number,"Tenure")};if(t.head){let{header:a,peaks:c,roots:f}=t.head;
return o(a),{tip:Rl(r.group,a,br.EMPTY.fill(a.position,c),f)}}x(n&&t.page?.span.closing.length===0,"Head");let i=e.walk(n.stream,t.page,s);return o(i.commits.at(-1)?.header),i}function Px(r,{roots:e,tree:t},{
settings:n,membership:s}){let o=v.mapPath(r),i=qn(dr,s,e.roster,{first:o,last:o},_n)?.[0]?.[1];x(i&&sn(i.naming)&&i.floor<=i.joined&&i.joined<t.size,"Membership");let a=n.full_since;return x(a===null||
a>i.joined||i.floor===a,"Membership"),i}function Ux(r,e,t,n,{seal:s}){let[{index:o,header:i},a,c]=[e,e.entry?.content,r.current.number];if(o===n.joined)x(i.time===n.joined_at&&Fn(e,t),"Membership");else if(o===
n.floor){let h=a?.kind==="Set"&&a.value.kind==="History"&&a.value.value;x((a?.kind==="Create"?a.history:h)==="Full","Membership")}let f=e.position>=He(r.current,0n),[l,u]=s===null?[f,f]:[o>s,o>=s];x(l===
i.tenure>=c&&u===Pn(i)>=c,"Seal")}function Dx(r,e,t,{seal:n,settings:s}){let o=r.current.number;if(!n)return x(s.seal===null&&(t.stream!==r.group||o===0||r.current.copied!==null),"Seal"),null;let i=e.
single(t,n),{header:a}=i;return x(a.class==="Seal"&&Pn(a)===o&&a.position===s.seal,"Seal"),i}function Fx(r,e,{known:t},n){if(!n||(x(n.position<r.tree.size,"Rollback"),n.position<e.floor||vr(yo(r),n)))
return;x(t&&n.position<r.tree.size-1n&&vr(kt(t.header),n),"Fork");let s=br.EMPTY.fill(n.position,t.peaks);x(s?.root()===t.header.tree&&r.tree.descendsFrom(s.push(n.id),t.closing),"Fork")}function jx(r,e,t,n){
let{start:s,end:o}=bs(e,t,n),[i,a]=[r[0]?.index,r.at(-1)?.index];if(i===void 0||a===void 0){x(s===o,"Range");return}x(wo(e)||a-i+1n===BigInt(r.length),"Skipped"),x(s<=i&&a<o,"Range"),x(Nn(e)?i===s:a===
o-1n,"Range"),x(r.filter(({header:c})=>c.class==="Message").length<=e.count,"Range")}async function iu(r,e,t,n){let[{head:s},{joined:o}]=[r.state,r.member],i=m=>m.find(({index:g})=>g===o),[a,{stream:c}]=[i(r.page),s],f=a&&Fn(a,t.userKey);if(f)return f;let l=async(m,g,p)=>{let{statement:w,
streams:y}=await Io(m,g,new Map(e===t.breaks?[[c,s]]:[]),p),b=e===t.breaks?i(y[0]?.page??[]):void 0,k=b&&Fn(b,g.user);return x(k!==null,"Membership"),{statement:w,admitter:k}},u={stream:c,known:s.position,
window:{kind:"From",start:o,count:1}},{value:h,hangUp:d}=await t.ask({kind:"Read",value:u},l,{signal:n});if(d(),!h.answer.admitter)throw new Z("NoAccess");return h.answer.admitter}var qx=1e3;async function*Zm(r,[e,t],n,{isGap:s=!1,ofMessages:o=!1}){let i=t,a=new Set,c=()=>{for(let l of a)l.abort(n.reason)},f=l=>{let[u,h]=[new AbortController,{start:l,count:Math.min(Number(i-l),
qx)}],d,m=()=>{},g=new Promise(b=>{m=b}),p=b=>{g.then(()=>{s&&b<i&&!u.signal.aborted&&(d??=f(b))})};a.add(u);let w=o?{kind:"MessagesFrom",...h,end:i}:{kind:"From",...h},y=r(w,u.signal,{linked:p,turn:g}).
finally(()=>a.delete(u));return y.catch(()=>{}),{start:l,take(){return m(),y.then(b=>({view:b,ahead:d}))}}};n.addEventListener("abort",c);try{for(let l=e,u;l<i;){n.throwIfAborted();let{view:h,ahead:d}=await(u?.
start===l?u:f(l)).take();i=wt(i,h.numbering.position(h.state.head.position+1n));let m=h.page.filter(({position:p})=>p<i),g=m.at(-1);if(!g)return;yield m,[l,u]=[g.position+1n,d]}}finally{n.removeEventListener(
"abort",c),c()}}function au(r){return r instanceof Te&&["Rollback","Fork"].includes(r.failure)}function Jm(r,e){return r instanceof se&&er(r.errors).some(t=>t instanceof Te&&t.failure===e)}function cu(r){return r instanceof
Ne||r instanceof se&&er(r.errors).some(au)}var Lo=class extends Error{};async function Qm(r,{readAt:e,sealOf:t}){let{state:n,member:s,page:o}=await e(r.position);if(r.position<s.floor||o.some(({id:h})=>h===
r.id))return null;let i=async h=>(await e(h)).page.find(({index:d})=>d===h),[a,c]=[s.floor,n.head.position];for(;a<c;){let h=(a+c)/2n,d=await i(h);if(!d)return null;Pn(d.header)>r.tenure?c=h:a=h+1n}if(a===
s.floor){let h=await t(r.tenure);if(!h||h.position>=s.floor)throw new Lo;return h}let f=await i(a);if(f?.entry?.content.kind!=="Seal"||f.header.tenure!==r.tenure||(await i(a-1n))?.id!==f.header.previous)
return null;let l={stream:f.stream,position:a,entry:f.entry};if(r.position>a)return l;let u=await i(r.position);return u&&u.id!==r.id?l:null}function e0({value:r,signature:e}){let t=Lf(r.heads).slice(0,-1),n=new Map(r.heads.map(({id:s},o)=>[s,o]));return({id:s})=>{let o=n.get(s);if(o===void 0||t.length===0)return;let i=t.map((c,f)=>c[o>>f^
1]??be),a=[...r.verdicts,{kind:"Among",index:o,siblings:i}];return{value:{...r,heads:r.heads.slice(o,o+1),verdicts:a},signature:e}}}var oc=2*xn,$x=3*oc;function t0(r,e){let t=r.hidden();t.sort(([o],[i])=>+(o?.stream===e)-+(i?.stream===e));let n=t.flat().filter(({isOwn:o})=>o),s=t.map(o=>o.filter(({isOwn:i})=>!i)).filter(o=>o.length>
0);for(let o of n.slice(0,-oc))fu(r,[o]);for(let o of s.slice(0,-oc))fu(r,o);Kx(r,s.slice(-oc))}function r0(r,e){let t=new Map;for(let n of r.hidden().flat()){let s=n.statement;if(!(!s||s.value.heads.
length<2)){if(!t.has(s)){let o=e.tenures[s.value.tenure]?.key;t.set(s,o&&vt(o,v.statement,s)?e0(s):null)}n.statement=t.get(s)?.(n)??s}}}function Kx(r,e){let t=e.reduce((n,s)=>n+s.length,0);for(let n of e.
sort((s,o)=>o.length-s.length)){let s=n.slice(0,-1),o=s.at(-1);if(t<=$x||!o)return;let i=s.reduce((c,{tenure:f})=>Math.max(c,f),0),a=r.floor(o.stream);fu(r,s),r.add({stream:o.stream,position:o.position,
id:be,tenure:i}),r.setFloor(o.stream,a),t-=s.length-1}}function fu(r,e){let t=new Set(e);e[0]&&r.remove(e[0].stream,n=>t.has(n))}var Ms=class{limitMs;running=null;failure=null;constructor(e){this.limitMs=e}async untilDone(e,t,n=performance.now()){let s=!1;for(let o=e();o;o=e()){let[i,a]=[o,this.failure&&this.failure.at>=n?this.
failure:null],c=a?n+this.limitMs-performance.now():1/0,f=l=>[(this.running??this.run(i(l))).then(()=>!0)];if(c<=0||!await ht(f,c,t))throw a?.error;s=!0}return s}run(e){let t=n=>{this.running=null,n instanceof
se?this.failure={at:performance.now(),error:n}:n===void 0&&(this.failure=null)};return this.running=e.then(()=>t(),t),e}};var Wx=1e3,o0=Kt(0),n0={joins:[],tail:null,expected:[],windowOf:()=>o0},ic=class r{requester;cursors;heads=new Map;unasked=new Set;admitted=new Map;merged=new WeakSet;rewinds=0;tailing=!1;checks;pageSlotsMax=M.
slots;constructor(e,t=new Es){this.requester=e,this.cursors=t,this.checks=new Ms(e.timeLimitMs)}saved(){let e=i=>[...i].filter(a=>this.lasts(a)),[t,n]=[e(this.heads.values()),e(this.requester.ledger.receipts.
all())],s=n.filter(({isOwn:i})=>i).map(({id:i})=>i),o=new Set([...t,...n].flatMap(({statement:i})=>i??[]));return{heads:t,receipts:n,own:s,statements:[...o]}}restore(e){let{heads:t,receipts:n}=Ao(e);for(let s of t)
this.hold(s);for(let s of n)this.requester.ledger.receipts.add(s)}merge(e){let[{heads:t,receipts:n},s]=[Ao(e),this.requester.ledger.receipts],o=({stream:i,position:a,tenure:c,id:f})=>{let l=this.heads.
get(i);return(!l||a>l.position&&c>=l.tenure)&&!s.of(i).some(h=>h.id===f)};for(let{stream:i,position:a}of t)s.remove(i,c=>this.merged.has(c)&&c.position<a);for(let i of[...t,...n].filter(o))this.merged.
add(i),s.add(i)}lasts({stream:e,isOwn:t=!1}){return t||!this.unasked.has(e)}has(e){return this.heads.has(e)||this.requester.ledger.receipts.of(e).length>0}hold(e,t,n=[]){let{receipts:s}=this.requester.
ledger,o=this.heads.get(e.stream),i=({id:a})=>a===e.id||a===t?.id||n.some(c=>c.id===a);s.remove(e.stream,i),!o||i(o)?this.heads.set(e.stream,e):s.add(e)}hide(e,t){let{receipts:n}=this.requester.ledger,
s=this.heads.get(e);if(s&&s.position<t&&(this.heads.delete(e),n.add(s)),n.remove(e,o=>o.position<t&&!this.lasts(o)),t===Br){for(let o of[this.unasked,this.admitted])o.delete(e);this.requester.ledger.hindsight.
leave(e)}n.setFloor(e,t)}snapshotOf({expected:e,windowOf:t,joins:n,tail:s},o){let i=()=>[...new Set([...this.heads.keys(),...e])],a=()=>i().map(c=>this.want(c,t(c)));return this.snapshot(()=>({kind:"O\
pen",joins:n,wants:a(),tail:s,home:null}),o)}async open(e,t){let{disputed:n}=this.requester.ledger;for(let[s,o]=[new Set(n.keys()),this.rewinds];;)try{return await this.confirmed(e,t)}catch(i){let a=[
...n.keys()].filter(c=>!s.has(c));if(a.length===0||!cu(i)||this.rewinds>o)throw i;for(let c of a)s.add(c)}}async confirmed(e,t,n=[]){let s=await this.snapshotOf(e,t),{answer:o,breaks:i}=s.value;for(let a of o.
streams){let{stream:c}=a.state.head;try{this.has(c)||await this.admit(a,i,o.statement,t.signal),await this.checkReceipts(a,t.signal);let f=e.windowOf(c);Nn(f)&&await this.checkFloor(a,i,f,t.signal)}catch(f){
if(s.hangUp(),!_o(f)||n.includes(c)&&i===this.requester.breaks)throw f;return this.confirmed(e,t,[...n,c])}}return s}async admit(e,t,n,s){let{head:o}=e.state,i=await iu(e,t,this.requester,s);if(t!==this.
requester.breaks)throw new Z("NoAccess");i!==this.requester.userKey&&this.unasked.add(o.stream),this.hold({...o,tenure:n.value.tenure,statement:n},void 0,e.page)}async probe(e){let{value:t,hangUp:n}=await this.
open(n0,{signal:e});return n(),t.answer}async read(e,t,n,s=!1,o={}){let i=[..."start"in t?[t.start]:[],..."end"in t?[t.end]:[]];for(let a=0;a<3;a++){let c=this.requester.losses.numbering(e),f=await this.
readIndexes(e,Ml(t,l=>c.index(l)),n,{isGap:s,...o});if(i.every(l=>f.numbering.index(l)===c.index(l)))return f}throw new se([new We("the group's authority",new Te("Settings"))])}async readIndexes(e,t,n,s){
let{breaks:o}=this.requester,i=await this.readPage(e,t,n,s);try{return await this.checkReceipts(i,n),await this.checkFloor(i,o,t,n),i}catch(a){if(!_o(a)||o===this.requester.breaks)throw a;return this.
readIndexes(e,t,n,s)}}async checkFloor(e,t,n,s){let[{stream:o,position:i},{floor:a,joined:c}]=[e.state.head,e.member];n.kind==="MessagesBefore"&&e.page.length>0||a<=bs(n,0n,i+1n).start||this.admitted.
get(o)===c||(await iu(e,t,this.requester,s),t===this.requester.breaks&&this.admitted.set(o,c))}async makeRoomForReceipt(e,t,n){let{receipts:s}=this.requester.ledger,o=()=>{let i=s.floor(e);return s.within(
e,i,Br).length<qd?null:s.oldestWindow(e,i,Br)};try{return await this.readReceipts(e,Br,o,t,n)}catch(i){if(!_o(i)&&!this.requester.ledger.disputed.has(e))throw i;return(await this.snapshotOf(n0,{signal:t})).
hangUp(),await this.readReceipts(e,Br,o,t,n),!0}}checkReceipts({state:{head:e},member:t},n){return this.checkReceiptsIn(e.stream,t.floor,e.position,n)}async checkReceiptsIn(e,t,n,s){let{receipts:o}=this.
requester.ledger,i=()=>o.oldestWindow(e,wt(o.floor(e),t),n);await this.readReceipts(e,t,i,s)}readReceipts(e,t,n,s,o){let i=c=>async f=>{let{member:l}=await this.readPage(e,c,f);if(this.requester.ledger.
receipts.within(e,t,l.floor).length>0)throw new Z("NoAccess")},a=()=>{let c=n();return c&&i(c)};return this.checks.untilDone(a,s,o)}async readPage(e,t,n,s={}){let[o,i]=[Math.min(t.count,this.pageSlotsMax),
performance.now()],a=0,c=f=>{a+=f};try{let f=()=>({kind:"Read",value:this.want(e,{...t,count:o})}),{value:l,hangUp:u}=await this.snapshot(f,{...s,signal:n,heard:c});return u(),o===this.pageSlotsMax&&performance.
now()-i<this.requester.timeLimitMs/4&&(this.pageSlotsMax=Math.min(2*o,M.slots)),l.answer.streams[0]}catch(f){let l=Math.floor(a/M.bodyBytes);if(!(f instanceof se)||l===0||o<=1)throw f;return this.pageSlotsMax=
Math.ceil(Math.min(l,o)/2),this.readPage(e,{...t,count:this.pageSlotsMax},n,s)}}pages(e,t,n,s,{isGap:o=!1,ofMessages:i=!1}={}){return Zm((c,f,l)=>this.read(e,c,f,o,l),[t,n],s,{isGap:o,ofMessages:i})}async members(e,t,n){
let s=new Map;for(let o=0;o<t.length;o+=M.namedUsers){let i=t.slice(o,o+M.namedUsers),a=()=>({kind:"Members",want:this.want(e,o0),users:i}),{value:c,hangUp:f}=await this.snapshot(a,{signal:n});f();let l=c.
answer.streams[0];await this.checkReceipts(l,n);for(let[u,h]of l.rows)s.set(u,h)}return s}async*list(e,t,n){let s=be;for(;s!==null;){let o={kind:"List",stream:e,map:t,from:s,rows:Wx},[i,{breaks:a}]=[this.
heads.get(e),this.requester],c=[...this.requester.ledger.receipts.of(e),...i?[i]:[]],f=(d,m,g)=>{let p=Vm(d,m,t,g);return a===this.requester.breaks&&s0(c,[p.head]),p},{value:l,hangUp:u}=await this.requester.
ask(o,f,{signal:n}).catch(d=>this.yieldToSeals(d,n,e));u(),this.checkUndisputed(e);let h={...l.answer.head,tenure:l.chain.current.number,statement:l.answer.statement};h.id!==this.heads.get(e)?.id&&this.
requester.ledger.receipts.add(h),await this.checkReceiptsIn(e,h.position,h.position+1n,n),yield*l.answer.rows,s=l.answer.next}}async*offers(e){let t=be;for(;t!==null;){let{value:n,hangUp:s}=await this.
requester.ask({kind:"Offers",after:t},Gm,{signal:e});s(),yield*n.answer.offers,t=n.answer.next}}want(e,t){return{stream:e,known:this.heads.get(e)?.position??null,window:t}}async yieldToSeals(e,t,n){let{
chain:s,ledger:o}=this.requester;if(!s||!cu(e))throw e;n&&this.checkUndisputed(n),Jm(e,"Fork")&&await this.seekProof(t);let i=new r(this.requester.blank()),a=({stream:u,tenure:h})=>h<s.current.number&&
!o.disputed.has(u),c=[...this.heads.values(),...o.receipts.all()].filter(a);c.sort((u,h)=>Number(u.position-h.position));let f=e instanceof Ne?[e]:[];for(let u of new Set(c.map(({stream:h})=>h))){let h={
readAt:m=>i.readPage(u,{kind:"From",start:m,count:1},t),sealOf:async m=>{let{value:g,hangUp:p}=await this.requester.ask({kind:"Seal",stream:u,tenure:m},Xm,{signal:t});return p(),g.answer.seal}},d=0n;try{
for(let m of c.filter(g=>g.stream===u)){d=m.position;let g=await Qm(m,h);if(!g)continue;let p=c.map(w=>w.tenure===m.tenure?o.beyondSeal(s,w,g):null);f.push(new Ne(p.find(Boolean)??null)),this.giveUp(m,
wt(m.position,g.position),i.heads.get(u));break}}catch(m){if(_o(m))continue;if(m instanceof Lo){u!==s.group&&o.disputed.set(u,d);continue}if(f.length===0)throw m;break}}throw n&&f.length===0&&this.checkUndisputed(
n),o.proof?.tenures.every(u=>u===s.current.number)&&f.every(u=>u===e)&&f.push(new Ne(o.proof?.evidence??null)),f.find(({evidence:u})=>u)??f[0]??e}checkUndisputed(e){if(this.requester.ledger.disputed.has(
e))throw new Ne(null)}withoutDisputed(e){let{disputed:t}=this.requester.ledger,n=Ym(e,({state:s,member:o})=>o.floor<=(t.get(s.head.stream)??-1n));for(let s of t.keys())n.disputed.includes(s)||t.delete(
s);for(let s of n.disputed)this.hide(s,Br);return n}async seekProof(e){let{requester:t,heads:n}=this,s=async(o,i,a)=>{let c=await Io(o,i,new Map,a);return t.ledger.keepProof(o,n,a),c};for(let{stream:o,
position:i,statement:a}of[...n.values()]){if(t.ledger.proof)return;if(!a)continue;let c={stream:o,known:null,window:{kind:"From",start:i,count:1}};try{(await t.ask({kind:"Read",value:c},s,{signal:e})).
hangUp()}catch(f){if(!_o(f))return}}}giveUp({stream:e,tenure:t},n,s){this.heads.get(e)?.tenure===t&&this.heads.delete(e),this.requester.ledger.forget(e,t),s&&this.hold(s),this.cursors.rewind(e,this.requester.
losses.numbering(e).position(n)),this.rewinds++}crossLoss(e,t){let{ledger:n,losses:s}=this.requester;s.setAside(e,[...this.heads.values(),...n.receipts.all()]);for(let f of[this.heads,this.unasked,this.
admitted,n])f.clear();let i=e.tenures.filter(({copied:f,record:l})=>f!==null&&!t.has(l)).find(({loss:f})=>t.tenures.some(l=>l.loss===f)),{cursors:a,left:c}=this.cursors.saved();if(i)for(let[f]of[...a,
...c])this.cursors.rewind(f,He(i,0n))}snapshot(e,t){let n=e(),s=sc(n)?.stream;return this.continuation(e,t).catch(o=>this.yieldToSeals(o,t.signal,s))}async continuation(e,{linked:t,turn:n,...s}){let{ledger:o}=this.
requester,{receipts:i}=o,a=({stream:S})=>!o.disputed.has(S),c=()=>({operation:e(),held:new Map([...this.heads].filter(([,S])=>a(S))),promised:i.all().filter(a),breaks:this.requester.breaks}),{operation:f,
held:l,promised:u,breaks:h}=c(),d=()=>(h!==this.requester.breaks&&({operation:f,held:l,promised:u,breaks:h}=c()),f),m=new WeakMap,g=async(S,O,U)=>{try{let T=await Io(S,O,l,U,t);return s0(u,T.statement.
value.heads),m.set(T,U),T}catch(T){throw au(T)&&o.keepProof(S,l,U),T}},p=await this.requester.ask(d,g,s).finally(()=>n),{chain:w}=p.value;if(w.current.record!==this.requester.chain?.current.record)return p.
hangUp(),this.continuation(e,s);let y=f.kind==="Open"?this.withoutDisputed(p.value.answer):p.value.answer,{statement:b}=y;try{let S=sc(f);S&&this.checkUndisputed(S.stream);let O=y.streams.flatMap(({page:U})=>U);
o.record(w,b,O);for(let U of y.streams)o.hindsight.checkPage(w,U)}catch(S){throw p.hangUp(),S instanceof Te?new se([new We("the group's authority",S)]):(o.keepProof(w,l,m.get(p.value.answer)),S)}let k=f.
kind!=="Open"||this.hasRoomFor(b.value.heads);for(let{state:S,member:O,page:U,numbering:T}of y.streams){let{survivors:Y,rewind:q}=this.requester.losses.follow(w,S.head.stream,T);for(let J of Y)i.add(J);
if(q!==null&&this.cursors.rewind(S.head.stream,q),!k&&S.head.stream!==w.group&&!this.has(S.head.stream))continue;let F=l.get(S.head.stream);this.hide(S.head.stream,O.floor),i.trees.set(S.head.stream,S.
tip.tree),this.hold({...S.head,tenure:w.current.number,statement:b},F&&F.position>=O.floor?F:void 0,U)}if(f.kind==="Open"){let S=new Set(y.streams.map(({state:O})=>O.head.stream));for(let{stream:O}of[
...l.values(),...u])S.has(O)||this.hide(O,Br)}return t0(i,w.group),r0(i,w),{...p,value:{answer:y,chain:w,breaks:h}}}hasRoomFor(e){let t=[...this.heads.values(),...this.requester.ledger.receipts.all(),
...e];return new Set(t.map(({stream:n})=>n)).size<=xn}};function _o(r){return r instanceof Z&&r.refusal==="NoAccess"}function s0(r,e){let t=new Map(e.map(({stream:n,position:s})=>[n,s]));for(let{stream:n,
position:s}of r)x(s<=(t.get(n)??s),"Rollback")}async function i0(r,e,t){await r.snapshot();let n=r.chain&&e.find(r.chain,t);if(!n)return null;let[s="Misplaced"]=await r.submit([n.addressed]);if(s==="NotMember"||s==="Unsettled")throw yr(n.addressed,
s);let o=typeof s=="string"?null:s;if(typeof s=="string"&&!(s==="DeadlinePassed"&&await zx(r,e,n))){if(n.addressed.entry.content.kind==="Create")throw yr(n.addressed,s);o=await Vx(r,e,n)}return o||e.dismiss(
n),o}async function zx(r,e,{position:t,addressed:n}){let s=da(r.id,n);try{for await(let o of r.pages(n.stream,t)){let i=o.find(({header:f})=>f.entry===s||f.time>n.entry.deadline);if(!i)continue;let{header:a}=i,
c=r.chain?.tenures[a.tenure];return!c||a.entry!==s?!1:(e.noteOwn(c.record,He(c,a.position),a.time,n),!0)}}catch(o){if(!(o instanceof Z&&o.refusal==="NoAccess"))throw o}return!1}async function Vx(r,e,t){
let{stream:n,entry:s}=t.addressed,o=lu(e,n,s.content);if(!o)return null;let i=await r.sign(n,o),{turn:a}=i.entry.annex;if(!t.isCertain&&a!==null&&a!==pa&&a>(s.annex.turn??-1))return null;e.replace(t,i);
let[c="Misplaced"]=await r.submit([i]);if(typeof c=="string")throw yr(i,c);return c}function lu(r,e,t){let n=r.numbering(e);if(t.kind==="Retract")return n.has(t.position)?t:null;if(t.kind!=="Purge")return t;
let s=t.ranges.flatMap(o=>n.survivors(o));return s.length>0?{kind:"Purge",ranges:s}:null}var Gx=r=>["Lied","Declined"].includes(`${Ji(r)}`),ac=class{router;probeErrors=[];sourceErrors=[];checkErrors=[];homeHasSpoken=null;errand=new AbortController;challenge=null;constructor(e){this.router=
e}act(e){let{router:t}=this;e.type==="Probe"?this.probe(e.limit):e.type==="Search"?this.search(e.source,e.limit):e.type==="Check"&&t.user.home?this.check(t.user.home,e.limit):e.type==="Vouch"?this.vouch():
e.type==="Cancel"?this.errand.abort():e.type==="Close"&&t.authority?.disconnect()}heed(e,t){let{directory:n,user:s}=this.router;e.kind==="Chain"&&n.learn(e.value,s.home?.server);let o=e.kind==="Status"&&
e.value.kind==="Check"&&e.value.value;return o&&o.server===n.chain?.current.server&&(this.challenge={asked:o,address:t},this.router.tell({type:"Challenged"})),e.kind==="Chain"}async pingUntilSilent(e,t){
let{directory:n}=this.router,s=o=>e.call({kind:"Chain",group:n.group,...n.held},o);for(;;){await It(M.idleStatusRepeatMs+M.statusPeriodMs,t);let{outcome:o}=await $t(s,xr(0),t);if(o==="Silent"||o==="Fa\
iled")return}}async probe(e){let{signal:t}=this.renew(),n=i=>this.time(null,i,e),{outcome:s,errors:o}=await $t(n,e,t,this.router.authority??void 0);t.aborted||(this.probeErrors=o,this.router.tell({type:"\
Probed",outcome:s}))}async check(e,t){let n=new AbortController;this.homeHasSpoken=It(M.firstStatusMs+e.path.timeoutMs(),n.signal).catch(()=>{});let s=(a,c)=>{let f=this.heed(a,c);if(n.abort(),a.kind===
"Status"&&a.value.kind==="CutOff")throw new Error("it is cut off");return f},{outcome:o,errors:i}=await $t(a=>this.time(e,{...a,isInterim:s},t),t,ce());n.abort(),this.checkErrors=i,this.router.tell({type:"\
Checked",outcome:o})}async time(e,t,n){let s=e??this.router.authority;if(!s)throw new Error("no address to call");let{request:o,accept:i}=this.router.askTime(e?.server??null,n),{first:a}=await s.call(
o,t);if(await i(a)===null){if(e||s===this.router.authority)throw new Error("its tenure has ended");return this.time(null,t,n)}}async search(e,t){let{router:n}=this,{directory:s,user:o}=n,{signal:i}=this.
renew(),a=n.authority?.addresses.join(),c=[...s.searchLinks().filter(g=>g.addresses.join()!==a),...o.home?[o.home]:[]],[f,l]=[c[e],performance.now()],u=e>0?this.sourceErrors:[];f&&this.sourceErrors.length===
0&&(this.sourceErrors=[new We(`${f.addresses}`,"no answer")]);let{outcome:h,errors:d}=f?await $t(g=>s.ask(f,g),t,i,f):await Promise.resolve({outcome:"Failed",errors:[]});if(f&&h==="Answered"&&n.corroboration.
heard(f,performance.now()-l),f!==o.home&&!(f?.server===n.authority?.server&&n.isDirect)&&f?.disconnect(),i.aborted)return;this.sourceErrors=[...u,...d];let m=e+1>=c.length;m&&!n.authority&&n.failHopeless(
g=>s.usable?Gx(g):!!ul(this.sourceErrors)),n.tell({type:"Searched",outcome:h,is_last:m})}async vouch(){let[{authority:e,user:t},n]=[this.router,this.challenge];if(!e||!t.home||!n)return;let s=t.home.at(
n.address);await $t(async i=>{let{first:a}=await e.call({kind:"Attest",value:n.asked.nonce},i);a.kind==="Attested"&&await s.call({kind:"Reached",value:a.value},i)},xr(0),ce()),this.router.isDirect||e.
disconnect()}renew(){return this.errand=new AbortController,this.errand}};var cc=class{router;request;terms;caller;errors={Home:[],Direct:[]};way="Home";isAnswered=!1;calls={};abort=()=>this.reject(this.terms.signal.reason);constructor(e,t,n,s){this.router=e,this.request=t,
this.terms=n,this.caller=s,n.signal.addEventListener("abort",this.abort)}send(e,t){let n=e==="Home"&&this.calls.Home?.signal.aborted===!1;this.drop("Direct",e),n&&this.terms.lane==="live"&&t?.disconnect();
let s=new AbortController;[this.calls[e],this.way]=[s,e];let{signal:o}=s;t&&this.ask(e,t,o).catch(i=>o.aborted||this.reject(i))}reopen(){this.calls[this.way]?.abort(this.way==="Home"?new Error("the ho\
me has failed a request"):new gs)}reject(e){this.isAnswered||(this.hangUp(),this.caller.reject(e))}hangUp(){this.terms.signal.removeEventListener("abort",this.abort),this.drop("Home","Direct"),this.router.
end(this.request)}drop(...e){for(let t of e)this.calls[t]?.abort()}async ask(e,t,n){let{router:s,request:o,terms:i}=this,a=i.attempt(e==="Home"?t.server:null,s.timeLeftMs(o));this.errors[e].length===0&&
(this.errors[e]=[new We(t.addresses.join(),"no answer")]);let c=i.purpose??(i.lane==="history"||i.kind==="Reopen"?"Upkeep":"Live");s.corroboration.askAhead(e,c);let f;try{f=await t.call(a.request,{lane:i.
lane,wanted:s.corroboration.wanted(e,c),signal:n,isInterim:(h,d)=>{let m=this.heed(e,h,d);return m&&s.corroboration.askAhead(e,c),m},heard:h=>{i.heard?.(h),this.tell(e,{Heard:h})},silent:()=>{i.troubled?.(),
this.tell(e,"Silent")}})}catch(h){if(n.aborted||!(h instanceof se))throw h;return this.fail(e,h.errors)}let{first:l,address:u}=f;l.staples&&await s.corroboration.takeStaples(t,e,c,l.staples),l.kind!==
"Problem"&&l.kind!=="Chain"&&await s.corroboration.wait(e,c,s.timeLeftMs(o),n),e==="Direct"&&await s.errands.homeHasSpoken,n.throwIfAborted(),l.kind==="Problem"&&l.value.kind==="UnknownGroup"&&t.avoid(
u);try{let h=await a.accept(l);if(n.aborted)return;h===null?this.discard(e,t,f):this.win(e,h,t,f)}catch(h){n.aborted||this.fail(e,[new We(u,h)])}}discard(e,t,{address:n,first:s}){this.drop(e),this.terms.
lane==="live"&&s.kind==="Snapshot"&&t.disconnect([n]),this.fail(e,[new We(n,new Error("its tenure has ended"))])}win(e,t,n,{address:s,next:o}){let{router:i}=this,a=e==="Direct"&&this.calls.Home?.signal.
aborted===!1;this.drop(e==="Home"?"Direct":"Home"),a&&i.user.home?.disconnect(),[this.isAnswered,this.way]=[!0,e],this.tell(e,"Answered"),this.caller.resolve({value:t,isViaHome:e==="Home",hangUp:()=>this.
hangUp(),next:async(c,f)=>{let h=await o(c,d=>i.errands.pingUntilSilent(n.at(s),d),d=>(f(),n.avoid(s),i.exchange("live",{signal:d,purpose:"Upkeep"},i.askTime).then(({hangUp:m})=>m(),()=>{}))).catch(d=>{
if(d instanceof gs)return{kind:"Renew"};throw d});return h?.kind==="Status"&&this.heed(e,h,s),h},end:c=>{c&&!this.calls[e]?.signal.aborted&&n.avoid(s),this.fail(e,[new We(s,c)]),this.hangUp()}})}heed(e,t,n){
let{router:s}=this;if(e==="Direct")return!1;if(t.kind==="Status"){let o=t.value.kind!=="Waiting"&&t.value.kind!=="Idle";o&&!this.isAnswered&&this.terms.troubled?.(),o&&(this.errors.Home=[new We(n,"it \
cannot reach the group's authority")]);let i=s.directory.usable&&!s.authority;t.value.kind==="CutOff"&&!i&&this.fail(e,this.errors.Home,"CutOff")}return s.errands.heed(t,n)}fail(e,t,n=Ji(t)){this.calls[e]?.
abort(t[0]),this.errors[e]=t,this.tell(e,{Failed:n==="Unavailable"&&this.terms.isGap?{Busy:0}:n}),!this.isAnswered&&Object.values(this.calls).every(s=>s.signal.aborted)&&this.terms.troubled?.()}tell(e,t){
this.router.tell({type:"Call",request:this.request,way:e,news:t})}};var Xx=1.5,fc=class{user;directory;askTime;errands;corroboration;id;exchanges=new Map;place=null;constructor(e,t,n){this.user=e,this.directory=t,this.askTime=n,this.id=e.dispatcher.add(this),this.errands=
new ac(this),this.corroboration=new Da(e,t),t.changed=()=>this.noteChange()}get authority(){let{authority:e}=this.directory;return e?.addresses.length?e:null}get isDirect(){return[...this.exchanges.values()].
some(({way:e})=>e==="Direct")}get isAtHome(){return this.user.dispatcher.isAtHome(this.id)}get isRelayed(){return this.isAtHome&&this.directory.isRelay(this.user.home?.server??null)}exchange(e,t,n){return new Promise(
(s,o)=>{let{signal:i,isGap:a,limitMs:c=this.user.timeLimitMs*(a?Xx:1)}=t,f=t.kind??(a?"Gap":"Plain");i.throwIfAborted(),this.noteChange();let l=this.user.dispatcher.hold(this);this.exchanges.set(l,new cc(
this,l,{...t,lane:e,attempt:n},{resolve:s,reject:o}));let u=Math.min(Math.max(Math.ceil(c),0),Number.MAX_SAFE_INTEGER);this.tell({type:"Begin",request:l,kind:f,limit:u})})}end(e){this.user.dispatcher.
release(e),this.exchanges.delete(e)&&this.tell({type:"End",request:e})}timeLeftMs(e){return this.user.dispatcher.timeLeftMs(this.id,e)}tell(e){this.user.dispatcher.tell(this.id,e)}act(e){let t="reques\
t"in e?this.exchanges.get(e.request):this.errands.act(e);t&&(e.type==="Send"?t.send(e.way,e.way==="Home"?this.user.home:this.authority):e.type==="Reopen"?t.reopen():t.reject(this.errorOf(t.errors)))}failHopeless(e){
for(let t of this.exchanges.values())e(t.errors.Home)&&t.reject(this.errorOf(t.errors))}noteChange(){let{authority:e,directory:t,place:n}=this,s=`${t.tenure} ${t.usable?.current.key} ${e?.addresses}`;
if(this.place={name:s,authority:e,hints:t.hints},n?.name!==s?this.tell({type:"Moved",is_located:e!==null}):n.hints!==t.hints&&this.tell({type:"Hinted"}),n?.authority?.server!==e?.server){for(let o of this.
exchanges.values())o.isAnswered&&o.way==="Direct"&&o.reopen();n?.authority?.disconnect()}}errorOf({Home:e,Direct:t}){let{checkErrors:n,probeErrors:s,sourceErrors:o}=this.errands,i=[...e,...this.directory.
usable?t.length>0?t:s:o];this.user.dispatcher.isAtHome(this.id)||i.push(...n.filter(({cause:c})=>rt(c,"NotRegistered")));let a=this.user.home?.server===this.directory.chain?.current.server;return Mn(i,
t.length>0?t:a?e:[])}};async function a0(r,e,t,n){x(n.kind==="Tail","Shape");let{heads:s,request:o,tenure:i}=n.statement.value,a=s[0]&&t.get(s[0].stream);x(a,"Shape");let c=va(r,n.statement);x(o===null,"OtherRequest");let f=new dn(
r),l=[],{tip:u,settings:h}=a,d=u.tenure;for(let p of n.steps){if(p.kind==="Slots"){let w=f.link(u,p.value,M.slots-l.length);for(let y of w.commits)Jl(y,h),y.entry&&(h=Ca(h,y.entry,y.index)),d=y.header.
tenure,l.push(y);u=w.tip}else u=f.skip(u,p.value,e);x(ha(h)===u.roots.settings,"Settings")}x(!f.isOwedASlot,"Skipped"),x(s.length===1&&vr(yo(u),s[0]),"Head"),x(i>=d,"Tenure"),Ql(l),x(sn(...h.namings),
"Settings"),new Er().check(r,l),f.warrant(u.stream,null,l,n.warrants);let m=await f.finish(),g=Tm(l).filter(({header:p})=>e!=="Heads"||p.class!=="Message");return{statement:c,commits:g.map(m),state:ou(
u,h)}}async function*c0(r,e,t,n){let s=r.flatMap(({view:{state:o,numbering:i,page:a},cursor:c})=>{let[f,l]=[c.messages,i.position(o.head.position+1n)];return f<l&&a.at(-1)?.index!==o.head.position?[()=>t.read(
o.head.stream,{kind:"MessagesBefore",start:f,end:l,count:e},n,!0)]:[]});for(;s.length>0;)for(let{state:o,page:i}of await Promise.all(s.splice(0,8).map(a=>a()))){let a=i.filter(({isSkippable:c})=>!c);a.
length>0&&(yield{kind:"Newest",stream:o.head.stream,commits:a})}}var uu=1e4,Yx=2e3,lc=class{parts;wake;isAnswered=!0;dueAt;underWay=[];outcomes=[];owed=null;receipt=null;newestReceipt=null;removals=new Map;lapse=null;constructor(e,t){this.parts=e,this.wake=t,this.dueAt=
this.nextDue()}hasten(){this.dueAt=Number.NEGATIVE_INFINITY,this.wake()}retry(){this.isAnswered||(this.dueAt=Math.min(this.dueAt,performance.now()+uu*Math.random()))}settle(){this.lapse||(this.lapse={
at:performance.now()+Ha.alone,isChecked:!1},this.parts.requester.restsOnVouches&&(this.dueAt=Math.min(this.dueAt,this.lapse.at))),this.removals.clear(),[this.owed,this.isAnswered]=[null,!0],this.outcomes=
this.outcomes.filter(e=>"error"in e&&e.error instanceof Ne)}noteRemoval({stream:e,position:t}){this.removals.set(e,t)}noteReceipt(e){this.newestReceipt=e,this.wake()}waited(e){for(let t of[this.owed,this.
receipt])t&&(t.graceMs-=e)}poll(e,t){for(let s of this.outcomes.splice(0)){if("error"in s){if(s.error instanceof Ne)throw s.error;if(!(s.error instanceof se))return null;this.isAnswered=!1;continue}if(Zx(
s.shown,s.before))return null;this.isAnswered=!0,this.owed??={shown:s.shown,graceMs:uu}}if(this.owed&&this.isMet(this.owed.shown,e)&&(this.owed=null),this.owed&&this.owed.graceMs<=0)throw new ds;let n=performance.
now();return this.isReceiptLate(e)&&!this.owed&&this.underWay.length===0&&(this.dueAt=n),n>=this.dueAt&&(n-(this.underWay[0]?.began??n)>uu&&(this.isAnswered=!1),this.check(t)),Math.min(this.dueAt-performance.
now(),this.owed?.graceMs??1/0,this.receipt?.graceMs??1/0)}isReceiptLate(e){let t=i=>(e.get(i.stream)?.head??i).position<i.position,{receipt:n,newestReceipt:s}=this,o=n!==null&&t(n.head);return o&&n.graceMs>
0?!1:([this.receipt,this.newestReceipt]=[s&&t(s)?{head:s,graceMs:Yx}:null,null],o)}isMet({heads:e,tenure:t},n){let s=({stream:o,position:i})=>{let a=n.get(o);return a?a.head.position>=i&&a.tip.tenure>=
t:i<(this.removals.get(o)??0n)};return e.every(s)&&e.filter(({stream:o})=>n.has(o)).length>=n.size}async check(e){let{reader:t,requester:n}=this.parts,s={began:performance.now(),own:new AbortController},
o=AbortSignal.any([e,s.own.signal]);this.underWay.splice(1,1,s)[0]?.own.abort();let i=this.nextDue();this.dueAt=Math.max(i,performance.now()+M.statusPeriodMs);let a=this.lapse?.isChecked?"Check":"Firs\
tCheck",c=[...t.heads.values(),...n.ledger.receipts.all()],f=await n.ask({kind:"Heads"},ks,{signal:o,purpose:a}).then(({value:l,hangUp:u})=>{u(),this.lapse&&(this.lapse.isChecked||=this.lapse.at<=s.began);
let h=l.answer.statement.value,d=h.heads.filter(({stream:m})=>!n.ledger.disputed.has(m));return{shown:{...h,heads:d},before:c}},l=>({error:l}));(!o.aborted||"error"in f&&f.error instanceof Ne)&&this.outcomes.
push(f);for(let{own:l}of this.underWay.splice(0,this.underWay.indexOf(s)+1))l.abort();this.underWay.length===0&&(this.dueAt=Math.min(this.dueAt,i)),this.wake()}nextDue(){return performance.now()+this.
parts.user.spotCheckAfterMs*(1+Math.random())}};function Zx({heads:r},e){let t=new Map(r.map(n=>[n.stream,n]));return e.some(n=>{let s=t.get(n.stream);return s!==void 0&&s.position<=n.position&&s.id!==
n.id})}function f0({floor:r,first:e,joined:t,end:n},s,o,i){return s&&!s.isLeft?{kind:xe(s.commits)>0n&&s.commits<r?"Returned":"Continued",cursor:Ll(_l(s,r),n)}:s?{kind:"Entered",cursor:s.messages>n?fn(t):_l(
s,r)}:o?{kind:"Entered",cursor:fn(wt(i,e))}:{kind:"First",cursor:fn(i)}}var Jx=new TextDecoder("utf-8",{ignoreBOM:!0});function uc({id:r,stream:e,position:t,entry:n}){return n?.content.kind!=="Message"||n.content.content_type!=="text/plain"?null:{id:r,stream:e,position:t,
author:n.author,text:Jx.decode(n.content.body)}}async function*l0(r,e,t){for await(let n of r){for(let s of n.kind==="Commits"?n.commits.flatMap(o=>uc(o)??[]):[])e.handling=s,e.confirm(),yield s;e.handling=
null,e.confirm(),await t.persist()}}var hu={least:16,most:200,together:256},Qx=4096,hc=class{parts;closed=new AbortController;round=new AbortController;spotChecks;wake=()=>{};isUpstreamDown=!1;isSilent=!1;isReachable=!0;cursors;mode;screen;isNewestFirst;followed=new Map;opened=null;screens=new Map;breaks=null;delivered=new Map;announcedTenure=null;constructor(e,t){
this.parts=e;let{reader:n}=e;if(n.tailing)throw new Error("this group already has an open session");t.signal?.throwIfAborted(),this.cursors=e.cursors.openSession();for(let[o,{messages:i}]of this.cursors.
saved().cursors)this.delivered.set(o,i);this.mode=t.mode??"Full",this.screen=(this.mode==="Full"?Kt:rp)(t.screen??50),this.isNewestFirst=(t.newestFirst??!1)&&this.mode!=="Heads",this.spotChecks=new lc(
e,()=>this.wake()),e.spotChecks=this.spotChecks,n.tailing=!0;let s=()=>this.close();t.signal?.addEventListener("abort",s),this.closed.signal.addEventListener("abort",()=>{this.round.abort(),t.signal?.
removeEventListener("abort",s),n.tailing=!1,this.opened?.hangUp()})}close(){this.closed.abort()}async open(e,t={}){let{reader:n,directory:s}=this.parts;this.opened?.hangUp();let o=[s.group,...e.map(({
stream:u})=>u)],i=0,a=u=>{i+=u},c=u=>n.open({joins:e,tail:this.mode,expected:o,windowOf:u},{...t,signal:this.round.signal,heard:a}),f=u=>Nn(u)&&i>Qx?{...u,count:0}:u,l=await c(u=>f(this.windowOf(u))).
catch(u=>{if(!(u instanceof se)||i<M.bodyBytes)throw u;return c(h=>({...this.windowOf(h),count:0}))});this.opened=l,this.parts.reached(),this.announcedTenure??=l.value.chain.current.number,this.round.
signal.aborted&&l.hangUp(),this.screens.clear();for(let u of wo(this.screen)?l.value.answer.streams:[]){let{stream:h}=u.state.head;this.cursors.get(h)||this.screens.set(h,await this.wholeScreen(u))}return l}async wholeScreen(e){
let[{stream:t},n]=[e.state.head,e.numbering.position(e.member.floor)];for(let{page:s}=e;;){let o=l=>s.filter(({header:u})=>u.class===l).length,i=sp(this.screen,s.length-o("Purge"),o("Message")),a=s[0]?.
position??Rs(e);if(i===0||a<=n)return s;let c={kind:"MessagesBefore",start:n,end:a,count:i},f=await this.parts.reader.read(t,c,this.round.signal,!0).catch(l=>{if(!(l instanceof Z)||u0(l))throw l});if(f?.
page.at(-1)?.index!==xe(a)-1n)return s;s=[...f.page,...s]}}session(e){let{streams:t}=e.value.answer,{isResumed:n}=this.cursors;if(!n){let o=t.map(i=>[i.state.head.stream,this.start(i).cursor]);for(let[
i,a]of o)this.cursors.move(i,a);this.cursors.confirm()}let s=this.handOver(this.events(e,n));return{snapshot:e.value.answer,texts:()=>l0(s,this.cursors,this.parts.keeper),spotCheck:()=>this.spotChecks.
hasten(),reconnect:()=>{this.parts.user.links.transport.forgetConnections?.(),this.round.abort()},close:()=>this.close(),[Symbol.asyncIterator]:()=>s}}windowOf(e){let t=this.cursors.get(e);if(!t)return this.
screen;let n=Math.floor(hu.together/this.cursors.count),s=Math.min(Math.max(n,hu.least),hu.most),o={start:xe(this.nextOf(t)),count:this.mode==="Heads"?0:s};return this.mode==="Messages"?{kind:"Message\
sFrom",...o,end:ya}:{kind:"From",...o}}nextOf({commits:e,messages:t}){return this.mode==="Full"?e:t}wouldSkip(e,t){let n=this.cursors.get(e);return this.breaks!==this.parts.directory.breaks?!0:this.mode===
"Heads"||n===void 0?!1:this.parts.requester.losses.numbering(e).renumbered(this.nextOf(n))<t}async*tellLost(e,t,n){let s=n!==this.breaks,o=s?this.parts.requester.losses.lost(t):[],i=new Set(o.map(({addressed:c})=>c.
stream));s&&(this.announcedTenure=Math.min(this.announcedTenure??0,t.current.number));let a=n>0||t.current.loss>0||[...this.delivered.values()].some(c=>c>xe(c));a&&s&&await this.parts.keeper.persist(),
this.breaks=n;for(let{state:c,numbering:f}of a&&this.cursors.isResumed?e.streams:[]){let{stream:l}=c.head,u=this.cursors.get(l)?.messages,h=this.delivered.get(l)??u??0n,d=wt(h,u??h);this.delivered.set(
l,f.renumbered(d));for(let m of s||d<h?f.lostSince(d,h):[])i.delete(l),yield{kind:"Lost",stream:l,...m}}for(let c of i)yield{kind:"Lost",stream:c,start:0n,end:0n}}async*handOver(e){for await(let t of e){
if(this.closed.signal.aborted)return;yield typeof t=="function"?t():t,this.cursors.confirm()}}async*events(e,t){let n=e;try{for(let s=0,o=!1;!this.closed.signal.aborted;){try{n??=yield*this.reopen(o?"\
Plain":"Reopen"),s=0;let i=yield*this.catchUp(n.value,gp(this.mode,t||n!==e));if(this.followed.size===0)return;i&&(yield*this.tail(n)),n.end()}catch(i){if(!this.round.signal.aborted){if(u0(i))throw i;
n?.end(i),yield{kind:"Reconnecting",cause:i},n||await It(Tn(++s),this.round.signal).catch(()=>{})}}n?.hangUp(),[n,o]=[null,this.round.signal.aborted],this.round.abort(),this.round=new AbortController}}finally{
this.close()}}async*reopen(e){let t=()=>{},n=new Promise(o=>{t=o}),s=this.open([],{kind:e,troubled:t});return await Promise.race([s,n])||(yield*this.setUpstreamDown(!0)),s}*setUpstreamDown(e){this.isUpstreamDown&&
!e&&this.spotChecks.retry(),this.isUpstreamDown=e,yield*this.tellReachable()}*tellReachable(){let e=!this.isUpstreamDown&&!this.isSilent&&this.spotChecks.isAnswered;this.isReachable!==e&&(this.isReachable=
e,yield{kind:"Reachable",isReachable:e})}*announce(e=this.parts.directory.chain){!e||e.current.number<=(this.announcedTenure??-1)||(this.announcedTenure=e.current.number,yield{kind:"Handoff",chain:e})}async*catchUp({
answer:e,chain:t,breaks:n},s){let{cursors:o}=this;this.spotChecks.settle(),this.isSilent=!1,yield*this.setUpstreamDown(!1),yield*this.announce(t),yield*this.tellLost(e,t,n),this.followed.clear();for(let{
state:l}of e.streams)this.followed.set(l.head.stream,l);for(let[l]of o.saved().cursors)this.followed.has(l)||(yield()=>this.remove(l));let i=e.streams.map(l=>({view:l,...this.start(l)})),a=new Set([...this.
followed.keys()].filter(l=>o.progress(l)?.isLeft)),c=({view:l,cursor:u})=>{let{stream:h}=l.state.head;o.progress(h)===void 0?o.move(h,u):n===this.parts.directory.breaks&&o.move(h,this.start(l).cursor)};
for(let l of i.filter(({kind:u})=>u==="Returned"))yield()=>(c(l),{kind:"StreamRemoved",stream:l.view.state.head.stream});yield()=>(i.forEach(c),{kind:"Snapshot",snapshot:e}),yield*this.announce();let f=i.
filter(({kind:l})=>this.isNewestFirst&&l!=="First");yield*c0(f,this.screen.count,this.parts.reader,this.round.signal);for(let{view:l,cursor:u}of i){let[{state:h,numbering:d},m]=[l,this.screens.get(l.state.
head.stream)],g=this.nextOf(u);if(this.mode==="Heads"&&!(m?.[0]&&m[0].position<=g))continue;let p=s==="Full"?void 0:Rm(m??[]),w=p&&(a.has(p.stream)||p.index>l.firstJoined);for await(let y of this.backlog(
l,w?[]:m??l.page,g)){let[b,k]=[y.slice(0,p?y.indexOf(p)+1:0),g];if(p&&b.length>0&&(yield()=>this.deliver("Full",b,h,k,p),[y,g]=[y.slice(b.length),d.renumbered(p.position+1n)],y.length===0))continue;let[
S,O]=[g,y.at(-1)];if(!O||this.wouldSkip(O.stream,S))return!1;yield()=>this.deliver(s,y,h,S,O),g=d.renumbered(O.position+1n)}if(g<Rs(l))return!1}return i.some(({view:l})=>this.wouldSkip(l.state.head.stream,
Rs(l)))?!1:(yield{kind:"CaughtUp"},!0)}start(e){let[{cursors:t},{member:n,numbering:s},{stream:o,position:i}]=[this,e,e.state.head],a=l=>s.position(l),c=wo(this.screen)?this.screens.get(o)?.[0]?.position??
Rs(e):a(bs(this.screen,n.floor,i+1n).start),f={floor:a(n.floor),first:a(e.firstJoined),joined:a(n.joined),end:Rs(e)};return f0(f,yp(t.progress(o),s),t.isResumed,c)}async*backlog(e,t,n){let[{head:s},{numbering:o}]=[
e.state,e],i=(h,d)=>this.parts.reader.pages(s.stream,h,d,this.round.signal,{isGap:!0,ofMessages:this.mode!=="Full"}),[a,c]=[t.filter(({position:h})=>h>=n),Rs(e)],f=o.position((a.at(-1)?.index??s.position)+
1n),l=[i(n,a[0]?.position??c),[a],i(f,c)],u=n;for(let h of l)for await(let d of h){if(d[0]?.position!==u)return;u=o.position((d.at(-1)??d[0]).index+1n),yield d}}deliver(e,t,n,s,o){let[{stream:i,position:a},
c]=[o,this.parts.user.key.public],f=w=>Fn(w,c)||w.entry&&ga(w.entry)===c,l=t.filter(w=>this.mode==="Full"||!w.isSkippable||f(w)),u=this.cursors.get(i)??fn(s),h=mp(u,e,s,a+1n,l);this.cursors.move(i,h),
this.delivered.set(i,h.messages),this.parts.requester.losses.notePurges(l);let d=({header:w})=>w.class==="Message"||w.class==="Purge",m=new Set(l.filter(w=>wp(u,h,w.position,d(w)))),g=({isSkippable:w,
entry:y})=>!w||y&&ga(y),p=l.filter(w=>!m.has(w)&&!d(w)&&g(w));return{kind:"Commits",stream:i,commits:[...m],notices:p,end:a+1n,state:n}}remove(e){this.followed.delete(e);let t=this.cursors.progress(e);
return this.cursors.move(e,t&&xo(t)),{kind:"StreamRemoved",stream:e}}async*nextFrame(e,t){let{signal:n}=this.round,s;for(;;){let o=this.spotChecks.poll(this.followed,n);if(yield*this.tellReachable(),o===
null)return{kind:"Renew"};let i=performance.now();s??=e.next(t,()=>{this.isSilent=!0,this.wake()});let a=new Promise((f,l)=>{this.wake=()=>f(null),s?.then(u=>f({frame:u}),l)}),c=await ms(a,o,n);if(this.
spotChecks.waited(performance.now()-i),!!c)return this.isSilent=!1,c.frame}}async*tail(e){let{directory:t,requester:n,reader:s,user:o}=this.parts,i=e.value.chain,a=c=>c&&e.value.answer.disputed.includes(
c.stream);for(let c=!1;this.followed.size>0;){let f=yield*this.nextFrame(e,c?M.idleStatusPeriodMs:M.statusPeriodMs),l=t.chain??i;if(!f&&l.current.number>i.current.number)return;if(!f)throw new Error("\
the server ended the tail");if(c=f.kind==="Status",f.kind==="Renew")return;if(f.kind==="Problem")throw new Fe(f.value);if(f.kind==="Chain"&&t.learn(f.value),this.breaks!==t.breaks)return;if(f.kind==="\
Status"&&(yield*this.setUpstreamDown(!["Waiting","Idle"].includes(f.value.kind))),f.kind==="Offers"&&(yield{kind:"Offers"}),yield*this.announce(),f.kind==="Chain"||f.kind==="Status"||f.kind==="Offers")
continue;if(!e.isViaHome&&f.kind==="Tail"&&f.statement.value.tenure<l.current.number)return;if(f.kind==="Tail"&&a(f.statement.value.heads[0]))continue;let{statement:u,commits:h,state:d}=await a0(l,this.
mode,this.followed,f);if(this.breaks!==t.breaks)return;let{stream:m}=d.head;n.ledger.record(l,u,h),n.ledger.hindsight.check(l,h);let g=(this.followed.get(m)??d).head,[p,w]=[He(l.current,g.position+1n),
He(l.current,d.head.position)];this.followed.set(m,d),s.hold({...d.head,tenure:u.value.tenure,statement:u},g,h);let y=h.find(({entry:b})=>b&&ga(b)===o.key.public);if(this.wouldSkip(m,p))return;if(y){let b=h.
slice(0,h.indexOf(y)+1);yield()=>this.deliver(this.mode,b,d,p,y),this.spotChecks.noteRemoval(za(y)),yield()=>this.remove(m)}else p<=w&&(yield()=>this.deliver(this.mode,h,d,p,{stream:m,position:w}))}}};
function Rs({state:r,numbering:e}){return e.position(r.head.position+1n)}function u0(r){return r instanceof Z?r.refusal!=="NoAccess":[jt,qt,tr,Ne].some(e=>r instanceof e)}var dc=class{state;store=null;written=null;last=Promise.resolve();next=null;constructor(e){this.state=e}persist(){return this.next??=this.last.then(async()=>{this.next=null;let e=()=>{};await this.store?.
update(t=>(t!==null&&t!==this.written&&this.state.merge(t),{text:this.written,done:e}=this.state.write(),this.written)),e()}),this.last=this.next.catch(()=>{}),this.next}};var eb=16,Bo={ms:1e3,leastBytes:65536,mostBytes:983040},pc=class{carrier;timeLimitMs;calls=[];unanswered=new Map;requests=new Set;windowBytes=Bo.leastBytes;constructor(e,t){this.carrier=e,this.timeLimitMs=
t}submit(e,t){let n={enter:null};return this.calls.push(n),new Promise((s,o)=>{let i=a=>{n.enter=a,queueMicrotask(()=>this.calls[0]?.enter&&this.flush())};e.then(a=>i(c=>s(Promise.all(a.map(f=>this.add(
f,n,t,c))))),a=>i(()=>o(a)))})}add(e,t,n,s){return new Promise((o,i)=>{let a=ne(pt,e),c=Ge(Go(a)),f=this.unanswered.get(c)??{name:c,entry:e,leaving:n,bytes:a.length,callers:[],since:s,metFull:!1};this.
unanswered.set(c,f),f.callers.push({call:t,resolve:o,reject:i}),f.since=s})}flush(){let e=performance.now(),t=this.calls.findIndex(({enter:c})=>!c);for(let{enter:c}of this.calls.splice(0,t<0?1/0:t))c?.(
e);if(this.requests.size>=eb)return;let n=[...this.requests].reduce((c,{bytes:f})=>c-f,this.windowBytes),s=[],o=0;for(let c of this.unanswered.values()){let f=s.length===0&&this.requests.size===0;if(s[0]?.
metFull||s.length===M.entries||o+c.bytes>n&&!f)break;s.push(c),o+=c.bytes}let i=new Set([...this.requests].flatMap(c=>c.writes)),a=Math.min(...s.filter(c=>!i.has(c)).map(c=>c.since));a<1/0&&this.run({
writes:s,bytes:o,cancel:new AbortController},a)}async run(e,t){let{signal:n}=e.cancel;this.requests.add(e);let s=t;for(let o of new Set(e.writes.flatMap(({entry:i,leaving:a})=>a?[i.stream]:[])))try{await this.
carrier.makeRoom(o,n,s)&&(s=this.restartLimits())}catch(i){if(n.aborted)return;let a=e.writes.filter(({entry:c,leaving:f})=>f&&c.stream===o);return this.fail(i instanceof se&&this.overdue(s)||a,i),this.
end(e)}await this.send(e,s),n.aborted||this.end(e)}async send({writes:e,bytes:t,cancel:n},s){let[o,i]=[e.filter(({callers:a})=>a.length>0),performance.now()];if(o.length!==0){for(let a of o)[a.entry,a.
leaving]=[a.leaving?.(a.entry)??a.entry,null];try{let a=await this.carrier.send(o.map(({entry:f})=>f),n.signal,s+this.timeLimitMs-i+1);for(let[f,l]of o.slice(0,a.length).entries())for(let{resolve:u}of this.
take(l))u(a[f]);let c=t*Bo.ms/Math.max(this.restartLimits()-i,1);this.windowBytes=Math.min(Math.max(c,Bo.leastBytes),Bo.mostBytes)}catch(a){if(n.signal.aborted)return;if(!(a instanceof qt||a instanceof
rr))this.fail(this.overdue(s)??o,a);else if(o.length===1)this.fail(o,a);else for(let c of o)c.metFull=!0}}}restartLimits(){let e=performance.now();for(let t of this.unanswered.values())t.since=e;return e}end(e){
this.requests.delete(e);for(let t of this.requests)t.writes.some(({callers:n})=>n.length>0)||(t.cancel.abort(),this.requests.delete(t));this.flush()}overdue(e){let t=performance.now()-this.timeLimitMs;
return e>t?null:[...this.unanswered.values()].filter(n=>n.since<=t)}fail(e,t){let n=new Set(e.flatMap(({callers:o})=>o.map(({call:i})=>i))),s=[...this.unanswered.values()].filter(({callers:o})=>o.every(
({call:i})=>n.has(i)));for(let o of[...e,...s])for(let{reject:i}of this.take(o))i(t);this.windowBytes=Bo.leastBytes}take(e){return e.callers.length>0&&this.unanswered.delete(e.name),e.callers.splice(0)}};var h0=5,fr=class r extends rc{id;parts;outbox;writes;markers=[];onActed=new Set;timing;lastTurn=Promise.resolve();constructor(e,t,n,s={tenure:0}){super(),this.id=t,ne(E,t);for(let d of n)ne(Xe,d);let o=new ys(
e,t,d=>Tl(this.parts,d).length>0);o.expect(0,n),o.want(s);let i=new fc(e,o,(d,m)=>a.askTime(d,m)),a=new Ja(e,o,i);this.timing=new Ms(e.timeLimitMs),this.writes=new pc({makeRoom:(d,m,g)=>this.parts.reader.
makeRoomForReceipt(d,m,g),send:(d,m,g)=>a.submit(d,{signal:m,limitMs:g},!0)},e.timeLimitMs);let c=new Es,f=()=>{let d=this.outbox.saved.all();return{text:this.saveHandled(),done:()=>this.outbox.saved.
noteStored(d)}},l=new dc({merge:d=>this.merge(d),write:f}),u=d=>{for(let m of this.onActed)m(d)};a.losses.notedOwn=u;let h=()=>{this.outbox.hasten(),u()};this.parts={user:e,directory:o,requester:a,reader:new ic(
a,c),cursors:c,keeper:l,reached:h},this.outbox=new La(this,this.parts),o.crossed=(d,m)=>{this.parts.reader.crossLoss(d,m),this.outbox.hasten()}}static restore(e,t){let n=Kl(t),s=new r(e,n.group,n.hints),
{directory:o,reader:i,cursors:a}=s.parts;n.chain.records.length>0&&o.learn(n.chain);for(let[c,f]of n.silences)o.silences.set(c,f);return i.restore(n),s.parts.requester.losses.merge(n.losses),a.merge(n),
s.outbox.saved.merge(n.outbox),s.markers=n.markers,s}save(){return this.parts.cursors.confirm(),this.saveHandled()}keepIn(e){this.parts.keeper.store=e,this.outbox.wake()}persist(){return this.parts.cursors.
confirm(),this.parts.keeper.persist()}aside(){let{user:e,keeper:t,requester:n}=this.parts;return{copy:()=>r.restore(e,this.saveHandled()),persist:()=>t.persist(),losses:n.losses}}saveHandled(){let{directory:e,
reader:t,cursors:n}=this.parts;return em({group:this.id,chain:e.known,hints:e.savedHints,silences:[...e.silences],...t.saved(),...n.saved(),losses:this.parts.requester.losses.saved(),outbox:this.outbox.
saved.all(),markers:this.markers})}merge(e){let t=Kl(e);if(t.group!==this.id)throw new RangeError("that is another group's saved state");this.outbox.saved.merge(t.outbox),this.outbox.start(),this.markers=
Lr(this.markers,t.markers);try{t.chain.records.length>0&&this.parts.directory.learn(t.chain)}catch(i){if(i instanceof rn||i instanceof wr)return;throw i}let[{chain:n},{losses:s}]=[this,this.parts.requester],
o=n?.tenures.findLast(({record:i})=>n.hashes.indexOf(i)<t.chain.records.length);s.merge(t.losses),n&&o&&!n.continues(o.record)?s.setAside(n,[...t.heads,...t.receipts]):this.parts.reader.merge(t),this.
parts.cursors.merge(t)}get chain(){return this.parts.directory.chain}get card(){return this.parts.directory.card}get evidence(){return this.parts.directory.evidence??this.parts.requester.ledger.proof?.
evidence??null}async locate(e){return(e&&await this.reachTenureOf(e,n=>n.locate()))??this.parts.directory.locate()}async join(e,t={}){await this.reachTenureOf(e,o=>o.parts.reader.probe(t.signal??ce()),
!0);let{user:n}=this.parts,s=e.invites.map(([o,i])=>{let a=new bt(i),c=a.sign(v.admission({group:this.id,stream:o,user:n.key.public})),f=o===this.id?{name:n.name,home:n.home?.server??null}:{name:"",home:null};
return this.signNow(o,{kind:"Join",invite:a.public,proof:c,profile:f},0)});return this.follow(t,s)}resume(e={}){return this.follow(e,[])}markDeliveredRead(){let{cursors:e}=this.parts.cursors.saved(),t=e.
map(([n,{messages:s}])=>({stream:An(n),next:s,time:0}));this.markers=Lr(this.markers,t)}clearCursors(){this.parts.cursors.clear()}snapshot(){return this.parts.reader.probe(ce())}read(e,t){return this.
parts.reader.read(e,t,ce())}pages(e,t=0n,n=2n**53n){return this.parts.reader.pages(e,t,n,ce())}async*messages(e,t=0n,n=2n**53n){for await(let s of this.parts.reader.pages(e,t,n,ce(),{ofMessages:!0})){
let o=s.filter(({isSkippable:i})=>!i);o.length>0&&(yield o)}}async members(e,t){for(let n of t)ne(_,n);return this.parts.reader.members(e,t,ce())}list(e,t){return this.parts.reader.list(e,t,ce())}async own(e,t){
let{value:n,hangUp:s}=await this.parts.requester.ask({kind:"Own",stream:e,from:t},hp,{signal:ce()});return s(),n.answer.own}offers(){return this.parts.reader.offers(ce())}lost(){let e=new Set(this.outbox.
saved.all().map(n=>n.authorHash));return(this.chain?this.parts.requester.losses.lost(this.chain):[]).filter(({addressed:n})=>!e.has(sr(n.entry)))}repeat(e){return i0(this,this.parts.requester.losses,e)}dismiss(e){
this.parts.requester.losses.dismiss(e)}async announceKeys(){let{key:e,home:t,timeLimitMs:n}=this.parts.user,{later:s,mayRead:o}=await this.parts.requester.presentKey({signal:ce(),limitMs:n});if(s!==null)
throw new Z("WrongKey");let i=()=>e.credential&&t&&this.write(this.id,{kind:"SetHome",value:t.server});o||await i();let a=await this.snapshot(),[c]=a.streams;c&&c.member.profile.home!==t?.server&&await i(),
await Pl(this.parts,a)}async laterKey(e){return(await this.parts.requester.presentKey({signal:ce(),limitMs:e})).later}sendText(e,t){return this.write(e,{kind:"Message",content_type:"text/plain",body:lr(
t)})}async write(e,t){if(t.kind==="Purge")return this.writePurge(e,t);if(!on(t))return this.writeSigned(this.sign(e,t));for(let n=0;;n++){let s=this.writeSigned(this.lastTurn.then(()=>this.sign(e,t)));
this.lastTurn=s.catch(()=>{});try{return await s}catch(o){if(!(o instanceof Z&&o.refusal==="WrongTurn"&&n<h0))throw o}}}async writePurge(e,t){try{return await this.writeSigned(this.sign(e,t))}catch(n){
if(!(n instanceof Z&&n.refusal==="NoSuchTarget"&&this.chain?.current.loss))throw n;await this.read(e,Kt(0));let s=lu(this.parts.requester.losses,e,t);if(!s||String(ne(ai,s))===String(ne(ai,t)))throw n;
return this.writePurge(e,s)}}async writeSigned(e){let{requester:t}=this.parts,n=[],s=a=>{let{content:c,annex:f,salt:l}=a.entry;return n[0]=t.isStale(a)?this.signNow(a.stream,c,f.turn,l):a,n[0]},o=e.then(
a=>[a]),[i="Misplaced"]=await this.commit(o,s,n);if(typeof i=="string")throw yr(n[0],i);return i}async sign(e,t){d0(t),ne(E,e);let{requester:n,reader:s}=this.parts;if(Cn(t)){let{state:c}=await this.read(
e,Kt(0));return this.signNow(e,t,null,Jd(c.tip.tree.size))}let o=c=>on(t)?n.learnTime(c):s.probe(c);if(n.time.isKnown||await this.timing.untilDone(()=>n.time.isKnown?null:o,ce()),!on(t))return this.signNow(
e,t,null);let i=this.signNow(e,t,pa),a=await n.turnFor(i,{signal:ce()});return a===null?i:this.signNow(e,t,a)}signNow(e,t,n,s){let{user:o,requester:i}=this.parts,a=o.key.signerOf(t,e===this.id);return ma(
o.key,this.id,e,t,i.deadline(),{...qs,turn:n,signer:a},s)}async submit(e){if(e.length<1||e.length>M.entries)throw new RangeError(`submit 1 to ${M.entries} entries`);for(let t of e)d0(t.entry.content),
ne(pt,t);return this.commit(Promise.resolve(e),t=>t,e)}async commit(e,t,n){let s=await this.writes.submit(e,t).catch(o=>{let i=[se,At,jt,qt,tr,rr].some(a=>o instanceof a);throw n.length>0&&i&&o instanceof
Error?new nr(n,o):o});for(let o of s)typeof o!="string"&&this.parts.spotChecks?.noteReceipt({...o,position:xe(o.position)});return s}async reachTenureOf(e,t,n=!1){if(e.group!==this.id)throw new RangeError(
"the invite is for another group");let{user:s,directory:o}=this.parts,i;if(!o.follows(e)){let a=new r(s,this.id,[...e.hints,...o.hints]);o.chain&&a.parts.directory.take(o.chain,o.card),a.parts.directory.
want(e),i=await t(a),dp(this.parts,a.parts.directory.known,n)}return o.expect(0,e.hints),i}async follow(e,t){let n=new hc(this.parts,e),s=async o=>{let i=await n.open(o);return this.parts.requester.losses.
noteJoins(i.value.chain,o,i.value.answer),i};try{let o=t,i=await s(o);for(let f=0;f<h0;f++){let{refusals:l,statement:u}=i.value.answer,h=o.map((d,m)=>{let g=Os(l[m]??null)?d.entry.annex.turn:li(u.value.
verdicts[m]);return g===null?d:this.signNow(d.stream,d.entry.content,g)});if(h.every((d,m)=>d===o[m]))break;o=h,i=await s(o)}let{streams:a,refusals:c}=i.value.answer;if(a.length===0)throw o[0]&&c[0]?yr(
o[0],c[0]):new Z("NoAccess");return await vp(this.parts,i.value.answer),n.session(i)}catch(o){throw n.close(),o}}};function d0(r){if(!fs(r))throw new RangeError("the content is beyond the protocol's l\
imits")}async function p0(r,e){let t=new fr(r,e.group,e.hints,e),n=()=>{let f=new ys(r,e.group);return f.expect(0,e.hints),f.want(e),f},s=async f=>{let[l,u,{server:h,addresses:d}]=[n(),performance.now(),f],m=await l.
askOnce(f);l.chain&&!t.chain?.rival(l.known)&&t.learn(l.known);let g=l.usable?.current??Mn(m);return{server:h,addresses:d,isHome:f===r.home,elapsedMs:performance.now()-u,tenure:g}},o=n().searchLinks().
filter(({addresses:f})=>`${f}`!=`${r.home?.addresses}`),i=await Promise.all([...r.home?[r.home]:[],...o].map(s)),a=i.map(({tenure:f})=>f).filter(f=>f instanceof Error),c=a.length<i.length?await t.time().
catch(f=>f):Mn(a);return{sources:i,chain:t.chain,authority:c}}var tb=6e4,rb=4,nb=500,mc=class{kind;limit;way;state="Due";at=0;heldAt=1/0;leaveAt=1/0;isHomeUnwell=!1;silentAt=1/0;isLost=!1;barred=new Set;hope=0;refusals=0;began;earned=0;grace=0;constructor(e,t,n,s,o){
this.kind=t,this.limit=n,this.way=s,this.began=e.now,this.turn(e,s,o)}get deadline(){return this.state==="Open"?1/0:this.began+this.limit+this.earned}get pauseMax(){return Math.min(nn,Math.floor(this.
limit/2))}turn(e,t,n=e.now){[this.way,this.state,this.at,this.hope,this.silentAt,this.isLost]=[t,"Due",n,n,1/0,!1];let s=i=>Math.floor(Math.min(Math.max(this.deadline-e.now,0),tb)*i/100);this.grace=t===
"Home"?Math.min(s(20),ra):0;let o=this.kind==="Gap"?0:this.grace;this.limit<1/0?this.heldAt=e.after([s(60),s(70)])-o:this.heldAt=t==="Home"?e.after(ta):1/0,[this.leaveAt,this.isHomeUnwell]=[1/0,!1]}giveGrace(e){
let t=Math.max(this.deadline-e.now-xr(0),0);this.heldAt=1/0,this.leaveAt===1/0&&(this.leaveAt=e.now+(this.isHomeUnwell?0:Math.min(t,this.grace)))}hear(e,t){let n=this.limit<1/0?Math.min(Math.floor(t/rb),
this.limit-this.earned):0;this.leaveAt+=n,this.earned+n>=nb&&this.kind!=="Gap"&&this.heldAt>e&&this.heldAt<1/0&&([this.heldAt,this.grace]=[this.heldAt+this.grace,0]),(this.way==="Direct"||this.heldAt>
e)&&(this.heldAt+=n),[this.earned,this.silentAt]=[this.earned+n,1/0],this.isLost&&=this.way==="Home"}fallSilent(e){this.silentAt===1/0&&(this.silentAt=e.after([0,this.way==="Home"?fo.request:0]))}isDoubted(e){
return e.hasCome(this.silentAt)||e.hasCome(this.heldAt)}isStuck(e){return this.way==="Direct"&&(this.isLost||this.isDoubted(e))}};var sb=[6e5,66e4],Co={brief:1e3,free:3,most:1e4};function gc(r,e,t){return{until:r.after(e),cause:t}}function du(r,e){return e==="Home"?r?.cause==="Delay"?null:r:typeof r?.cause=="object"?{...r,cause:"\
Fault"}:r}var wc=class{requests=new Map;isLocated=!1;detour=null;failures=0;streak={count:0,began:0};errand=null;search={source:0,rounds:0,due:0,hasHope:!1};probes={failed:0,silentDue:0,heldDue:0};vouched={
count:0,due:0};wantsCheck=!1;checkedAt=0;homeMayHelp=!1;isStuck=!1;isConnected=!1;get all(){return[...this.requests.values()]}answered(e,t,n){[t.way,t.state,t.at,t.isLost]=[n,"Open",e.now,!1],[t.heldAt,
t.silentAt,t.leaveAt,this.failures]=[1/0,1/0,1/0,0],n==="Home"&&([this.probes,this.vouched.count]=[{failed:0,silentDue:0,heldDue:0},0]),this.all.some(({isLost:s})=>s)||this.restartSearch(e)}fail(e,t,n,s){
let{way:o,state:i,at:a,pauseMax:c}=n,f=e.now;typeof s=="object"?f=e.afterBackoff(++n.refusals,c)+Math.min(s.Busy,nn):s==="Declined"||s==="Lied"?n.barred.add(o):s==="Disowned"?n.barred.add("Home").add(
"Direct"):f=e.afterBackoff(++this.failures,c),[n.state,n.at,n.silentAt]=["Due",f,1/0],typeof s=="object"||s==="Unavailable"?n.hope=f:o==="Direct"&&(n.isLost=!0),o==="Home"&&s==="Unavailable"&&(n.heldAt<
1/0&&(n.heldAt=Math.min(n.heldAt,e.after(ta))),n.isHomeUnwell=!0);let l=s==="Behind"||s==="CutOff"||s==="Declined"?Rn:null;if(s==="Lied"&&(l=sb),i==="Open"){this.requests.delete(t);let{count:u,began:h}=this.
streak,d=u>0&&e.now<a+Co.brief;this.streak=d?{count:u+1,began:h}:{count:1,began:e.now},d&&u>=Co.free&&e.now>h+Co.most&&(l??=Rn)}o==="Home"&&l&&(this.detour=gc(e,l,s==="CutOff"?e:"Fault"))}relocate(e,t){
for(let n of this.all)n.state!=="Open"&&(n.barred.delete("Direct"),n.way==="Direct"?n.turn(e,"Direct"):n.isLost&&n.silentAt===1/0&&([n.state,n.at]=["Due",e.now]),n.isLost=!1);this.errand==="Search"&&(this.
probes={failed:0,silentDue:0,heldDue:0}),[this.isLocated,this.failures]=[t,0],this.restartSearch(e)}restartSearch(e){this.errand==="Search"&&this.cancel(e),this.search={source:0,rounds:0,due:0,hasHope:!1}}probeAnswered(e){
[this.probes.failed,this.probes.heldDue]=[0,e.now+ra];for(let t of this.all)t.way==="Home"&&e.hasCome(t.heldAt)&&t.giveGrace(e)}probeFailed(e){let t=this.probes.failed+1;this.probes={failed:t,silentDue:e.
afterBackoff(t),heldDue:e.after(hl)};for(let n of this.all)n.isDoubted(e)&&(n.isLost=!0)}searched(e,t,n){let{search:s}=this;if(s.hasHope||=t==="Waiting"||t==="Silent",s.source=n?0:s.source+1,!n)return;
let o=500<<Math.min(s.rounds++,5);s.due=this.isLocated?e.after([o,2*o]):e.afterBackoff(s.rounds);for(let i of this.all)i.isLost&&=i.way==="Direct",i.kind==="Direct"&&!this.isLocated&&(i.kind="Plain")}doubts(e){
let t=this.all.filter(({way:s})=>s==="Home"),n=s=>t.filter(o=>e.hasCome(o[s])).length>0;return{isSilent:n("silentAt"),isHeld:n("heldAt")}}send(e,t,n){let s=this.all.reduce((a,{leaveAt:c})=>Math.min(a,
c),1/0);e.hasCome(s)&&(this.detour??=gc(e,Rn,"Delay"));let o=this.detour??n,i=t&&!o?"Home":"Direct";this.isStuck=!1;for(let[a,c]of this.requests){if(e.hasCome(c.deadline)?this.end(e,a,"Fail"):c.state===
"Open"&&c.way!==i&&this.end(e,a,"Reopen"),c.state==="Open"||!this.requests.has(a))continue;c.kind==="Direct"&&this.isLocated&&c.isStuck(e)&&(c.kind="Plain");let f=c.kind==="Direct"||c.barred.has("Home")?
"Direct":i;if(f!==c.way&&c.turn(e,f),c.state==="Due"){let l=c.kind==="Reopen"?fo.tail:fo.request,u=typeof o?.cause=="object"?o.cause.now+pl(l,o.cause.random):0,h=f==="Direct"&&(!this.isLocated||c.barred.
has(f)),d=e.hasCome(u);c.hope=Math.max(c.hope,u),c.isLost||=h&&d,!h&&d&&e.hasCome(c.at)&&(c.state="Sent",this.isConnected||=f==="Direct",e.decide({type:"Send",request:a,way:f}))}c.isStuck(e)&&(this.isStuck=
!0)}}runErrands(e){let{isSilent:t,isHeld:n}=this.doubts(e),{probes:s,search:o}=this,i=!this.errand&&(t&&e.hasCome(s.silentDue)||n&&e.hasCome(s.heldDue));i&&!this.isLocated&&this.probeFailed(e);let a=this.
isStuck||this.all.some(({isLost:c})=>c);this.errand&&!(this.errand==="Search"?a:t||n)&&this.cancel(e),a||(o.source=0),!this.errand&&a&&e.hasCome(o.due)?(o.source===0&&([o.hasHope,this.wantsCheck]=[!1,
!0]),this.errand="Search",e.decide({type:"Search",source:o.source,limit:xr(o.rounds)})):i&&this.isLocated&&(n&&(s.heldDue=e.after(hl)),[this.errand,this.isConnected]=["Probe",!0],e.decide({type:"Probe",
limit:xr(s.failed)}))}giveUp(e,t,n){if(!(this.errand||this.search.hasHope))for(let[s,{way:o,isLost:i,state:a,barred:c,hope:f}]of this.requests)o!=="Direct"||!i||a==="Sent"||n&&!c.has("Home")||(c.has("\
Direct")||e.hasCome(f+t))&&this.end(e,s,"Fail")}hangUp(e){!this.isConnected||this.errand==="Probe"||this.all.some(({way:t})=>t==="Direct")||(this.isConnected=!1,e.decide({type:"Close",way:"Direct"}))}end(e,t,n){
this.requests.delete(t),e.decide({type:n,request:t})}cancel(e){this.errand=null,e.decide({type:"Cancel"})}};var ob=1e3,yc=class{hasHome;outageLimit;routes=new Map;away=null;checking=null;checkDue={wanted:0,regular:0};constructor(e,t){this.hasHome=e,this.outageLimit=t}handle(e,t,n,s){let o=new ea(e,t,n),i=![
...this.routes.values()].some(c=>this.isAway(c));(s.type==="Begin"||s.type==="Moved")&&!this.routes.has(n)&&(this.routes=new Map([...this.routes.set(n,new wc)].sort(([c],[f])=>c-f)));let a=this.routes.
get(n);return a&&this.take(o,a,s),i&&this.putOffCheck(o),o.wake=1/0,this.settle(o),o}deadlineOf(e,t){return this.routes.get(e)?.requests.get(t)?.deadline??0}isAtHome(e){return this.hasHome&&!this.away&&
!this.routes.get(e)?.detour}isAway(e){return(this.away??e.detour)!==null}begin(e,t,{request:n,kind:s,limit:o}){let i=l=>l&&s!=="Reopen"&&e.now>=l.until;i(this.away)&&[...this.routes.values()].every(l=>l.
requests.size===0)&&(this.away=null),i(t.detour)&&t.requests.size===0&&(t.detour=null);let a=t.streak.count-Co.free,c=s==="Reopen"&&a>0?e.afterBackoff(a):e.now,f=this.hasHome&&!this.isAway(t)&&s!=="Di\
rect"?"Home":"Direct";t.requests.set(n,new mc(e,s,o??1/0,f,c)),t.wantsCheck||=s!=="Reopen"}called(e,t,{request:n,way:s,news:o}){let i=t.requests.get(n);if(o==="Answered")i&&t.answered(e,i,s),[t.detour,
this.away]=[du(t.detour,s),du(this.away,s)];else{if(i?.way!==s||i.state==="Due")return;o==="Silent"?i.fallSilent(e):"Heard"in o?i.hear(e.now,o.Heard):(t.fail(e,n,i,o.Failed),s==="Home"&&o.Failed==="Un\
reachable"&&this.leave(e,e))}}take(e,t,n){n.type==="Begin"?this.begin(e,t,n):n.type==="Call"?this.called(e,t,n):n.type==="End"?t.requests.delete(n.request):n.type==="Moved"?t.relocate(e,n.is_located):
n.type==="Hinted"?t.restartSearch(e):n.type==="Mended"?t.detour=null:n.type==="Checked"&&this.checking===e.group?this.checked(e,t,n.outcome):n.type==="Challenged"&&t.isLocated&&e.now>=t.vouched.due?(t.
vouched.due=e.now+(1e3<<Math.min(t.vouched.count++,6)),e.decide({type:"Vouch"})):n.type==="Probed"&&t.errand==="Probe"?(t.errand=null,n.outcome!=="Answered"?t.probeFailed(e):t.doubts(e).isSilent?this.
leave(e,"Delay"):t.probeAnswered(e)):n.type==="Searched"&&t.errand==="Search"?(t.errand=null,t.searched(e,n.outcome,n.is_last)):n.type==="Forget"&&(t.requests.clear(),t.runErrands(e),this.hasHome&&t.hangUp(
e),this.routes.delete(e.group),this.checking===e.group&&(this.checking=null))}checked(e,t,n){this.checking=null,this.putOffCheck(e),t.homeMayHelp=n==="Waiting"||n==="Silent";let s=o=>o&&!t.isStuck&&e.
now<o.until?o:null;n==="Answered"?([this.away,t.detour]=[s(this.away),s(t.detour)],this.checkDue.regular=Math.min(this.checkDue.regular,(this.away??t.detour)?.until??1/0)):n==="Waiting"?this.away=t.isStuck?
null:this.away:this.away&&e.decide({type:"Close",way:"Home"})}putOffCheck(e){this.checkDue={wanted:e.now+ob,regular:e.after(Rn)}}leave(e,t){this.away=gc(e,Rn,t),e.decide({type:"Close",way:"Home"})}settle(e){
for(let[t,n]of this.routes){e.group=t,n.send(e,this.hasHome,this.away),n.runErrands(e);let s=this.isAway(n);n.wantsCheck&&=s,n.giveUp(e,this.outageLimit,n.wantsCheck||this.checking===t||s&&n.homeMayHelp),
this.hasHome&&!s&&n.hangUp(e)}this.checking===null&&this.check(e)}check(e){let[t]=[...this.routes].filter(([,o])=>this.isAway(o)&&(o.wantsCheck||o.requests.size>0)).sort(([,o],[,i])=>Number(i.wantsCheck)-
Number(o.wantsCheck)||o.checkedAt-i.checkedAt);if(!t)return;let[n,s]=t;e.hasCome(s.wantsCheck?this.checkDue.wanted:this.checkDue.regular)&&([s.wantsCheck,s.checkedAt,this.checking,e.group]=[!1,e.now,n,
n],e.decide({type:"Check",limit:xr(s.search.rounds)}))}};var xc=class{home;router;groups=new Map;held=new Map;dropped=new FinalizationRegistry(e=>{this.groups.delete(e),this.tell(e,{type:"Forget"})});lastId=0;events=[];timer;constructor(e,t){this.home=e,this.
router=new yc(e!==null,t)}add(e){return this.groups.set(++this.lastId,new WeakRef(e)),this.dropped.register(e,this.lastId),this.lastId}hold(e){return this.held.set(++this.lastId,e),this.lastId}release(e){
this.held.delete(e)}timeLeftMs(e,t){return this.router.deadlineOf(e,t)-Math.floor(performance.now())}isAtHome(e){return this.router.isAtHome(e)}tellAll(e){for(let t of this.groups.keys())this.tell(t,e)}tell(e,t){
if(!(this.events.push([e,t])>1))for(let n=this.events[0];n;this.events.shift(),n=this.events[0]){let s=Math.floor(performance.now()),{decisions:o,wake:i}=this.router.handle(s,Math.floor(Math.random()*
65536),...n);clearTimeout(this.timer),i<1/0&&(this.timer=setTimeout(()=>this.tell(0,{type:"Tick"}),Math.min(i-s,ml))),o.sort(([,a],[,c])=>+(a.type==="Close")-+(c.type==="Close"));for(let[a,c]of o)c.type===
"Close"&&c.way==="Home"?this.home?.disconnect():this.groups.get(a)?.deref()?.act(c)}}};function m0({key:r},e,t){ne(Us,t);let n=Ol(Zt(16),t);return r.first.signed(v.charter,{version:ll,owner:r.public,server:e,salt:n})}async function g0({links:r,timeLimitMs:e},t,n){let s=r.to(t.server,[t]),
{value:o}=await lt(s,{kind:"Found",value:n},"Chain",e),[i]=o.records;return x(i?.kind==="Genesis","Shape"),x(v.charter(i.charter.value)===v.charter(n.value),"OtherRequest"),{id:v.record(i),part:o}}function w0(r,e,t,n){return{start:r.position(ir(r.index(e),t+1n)),end:r.position(n)}}function y0(r){return ir(Hn(r.messages)-BigInt(r.class==="Message"),0n)}function x0(r,e,{start:t,end:n},s){return Math.
max(Number(r)-e.filter(o=>t<=o&&o<n&&s.has(o)).length,0)}var bc=class{group;board;problem=null;streams=new Map;copy;round=new AbortController;counting=Promise.resolve();wake=()=>{};acted=e=>{this.wake(),e&&this.recount([e])};constructor(e,t){this.group=e,this.
board=t,this.copy=e.aside().copy()}async run(){let{board:e,copy:t,group:n}=this;n.onActed.add(this.acted);for(let s=1;!e.signal.aborted;s++){this.round=new AbortController,t.clearCursors();let o=new Promise(
c=>{this.wake=c}),i=AbortSignal.any([e.signal,this.round.signal]),a=await this.follow(i).catch(c=>this.round.abort(c));this.problem=this.round.signal.reason??null,this.round.signal.aborted||this.drop(
[...this.streams.keys()]),await(a===!1?o:na(s,AbortSignal.any([e.signal])))}n.onActed.delete(this.acted)}async follow(e){let t=await this.copy.resume({mode:"Heads",screen:0,signal:e}).catch(n=>{if(!(n instanceof
Z&&n.refusal==="NoAccess"))throw n});for await(let n of t??[]){if(n.kind==="Reconnecting"&&(this.problem=n.cause),n.kind==="StreamRemoved"&&this.drop([n.stream]),n.kind==="Snapshot"){let o=new Map(n.snapshot.
streams.map(i=>[i.state.head.stream,i]));this.drop([...this.streams.keys()].filter(i=>!o.has(i)));for(let[i,a]of o)this.streams.set(i,{view:a,state:a.state,base:this.streams.get(i)?.base});this.problem=
null,await this.recount()}let s=n.kind==="Commits"&&this.streams.get(n.stream);s&&(s.state=n.state,await this.recount([n.stream]))}return t!==void 0}recount(e=[...this.streams.keys()]){let{round:t}=this,
n=async()=>{for(let s of e)await this.count(s)};return this.counting=this.counting.then(n).catch(s=>t.abort(s)),this.counting}async count(e){let[{group:t,board:n},s]=[this,this.streams.get(e)];if(!s||
n.signal.aborted)return;let o=k=>k.stream===An(e),[i,a]=[t.markers.find(o)?.next??0n,n.held().find(o)];a&&a.next>i&&(t.markers=Lr(t.markers,[a]));let[{numbering:c,member:f},{tip:l,settings:u}]=[s.view,
s.state],{start:h,end:d}=w0(c,ir(i,a?.next??0n),f.joined,l.tree.size),m=Hn(l.messages),p=(h>=d?m:s.base?.[0]===h?s.base[1]:null)??await this.messagesBefore(e,h)??m;s.base=h<=d?[h,p]:void 0;let w=t.aside().
losses.ownMessages(e,h,d),y=w.filter(({position:k})=>c.has(k)),b=x0(m-p,w.map(k=>k.position),{start:h,end:d},c);if(b===0&&y.length>0){let k=y.map(({position:S,time:O})=>({stream:An(e),next:S+1n,time:O}));
t.markers=Lr(t.markers,k),n.marked()}this.streams.has(e)&&n.tell({group:t.id,stream:e,name:u.name,count:b})}async messagesBefore(e,t){let n=(await this.copy.read(e,{kind:"From",start:t,count:1})).page[0]?.
header;return n&&y0(n)}drop(e){for(let t of e){let n=this.streams.get(t)?.state.settings.name;this.streams.delete(t),n!==void 0&&this.board.tell({group:this.group.id,stream:t,name:n,count:null})}}};var ib=15e3,ab=4,vc=class{user;groups;closed=new AbortController;counters;counts=new Map;untold=new Map;wake=()=>{};held={version:0n,tag:0n,markers:[]};marks={made:1,synced:0};syncing=Promise.resolve();constructor(e,t){
this.user=e,this.groups=t;let n=()=>this.marks.made++,s={signal:this.closed.signal,held:()=>this.held.markers,marked:n,tell:this.tell.bind(this)};this.counters=new Map(t.map(o=>[o.id,new bc(o,s)])),this.
keepInSync();for(let o of this.counters.values())o.run()}async*[Symbol.asyncIterator](){try{for(;!this.closed.signal.aborted;){let[e]=this.untold.values();e&&this.untold.delete(e.stream)?yield e:await new Promise(
t=>{this.wake=t})}}finally{this.close()}}markRead(e,t){let n=this.counters.get(e);if(!n)throw new RangeError("that group is not in this inbox");let s={stream:An(t.stream),next:t.position+1n,time:t.header.
time};n.group.markers=Lr(n.group.markers,[s]),this.marks.made++,n.recount([t.stream])}sync(){let e=this.syncing.then(async()=>{let{made:t,synced:n}=this.marks;for(let s of t>n?this.groups:[])await s.aside().
persist();for(let s=1;!await this.exchange();s++)if(s===ab)return;this.marks.synced=t});return this.syncing=e.catch(()=>{}),e}problem(e){return this.counters.get(e)?.problem??null}close(){this.closed.
abort();for(let e of this.counters.values())e.wake();this.wake()}async keepInSync(){for(let{signal:e}=this.closed;!e.aborted;await It(ib,e).catch(()=>{}))(this.marks.made>this.marks.synced||[...this.counts.
values()].some(({count:n})=>n))&&await this.sync().catch(()=>{})}async exchange(){let{key:e,home:t,timeLimitMs:n}=this.user,[s,o]=[e.vault([]),this.groups.flatMap(({markers:h})=>h)];if(!t||!s)return!0;
let[{version:i,tag:a},c]=[this.held,el(this.held.markers,o)],f=c?{version:i+1n,bytes:e.sealMarkers(c)}:{version:a,bytes:new Uint8Array},l=e.signed(v.deposit,{home:t.server,vault:{...s,notes:[],markers:f}}),
{value:u}=await lt(t,{kind:"Deposit",value:l},"Markers",n);if(u.version===0n&&a!==0n||u.bytes.length>0){let h=u.bytes.length<8?0n:Ue(N,u.bytes.slice(-8));this.held={version:u.version,tag:h,markers:e.openMarkers(
u.bytes)},await Promise.all([...this.counters.values()].map(d=>d.recount()))}return!el(this.held.markers,o)}tell(e){let t=this.counts.get(e.stream);t?.count===e.count&&t.name===e.name||(e.count===null?
this.counts.delete(e.stream):this.counts.set(e.stream,e),this.untold.set(e.stream,e),this.wake())}};async function pu({home:r,timeLimitMs:e},t){if(!r)return null;let n=t.recovery(),s=n.signed(v.recall,{home:r.server,recovery:n.public});try{return(await lt(r,{kind:"Recall",value:s},"Vault",e)).value}catch(o){
throw rt(o,"NotRegistered")?new ft("NoAccount"):o}}async function mu({key:r,home:e,timeLimitMs:t},n,s){let o=r.vault(n);if(!e||!o)return;let i=s.length>0?M.vaultNotes:1/0,a={...o,notes:o.notes.slice(0,
i),groups:s.slice(0,i)},c=r.signed(v.deposit,{home:e.server,vault:a});await lt(e,{kind:"Deposit",value:c},"Done",t).catch(f=>{throw rt(f,"NotAllowed")?new ft("Outdated"):f})}async function b0({key:r,home:e,
timeLimitMs:t},n){if(!e)throw new RangeError("the client has no home");for(let s of r.phrase?[r.phrase.recovery(),r.first]:[r.first]){let o=s.signed(v.unregistration,{user:r.public,home:e.server,handle:n});
try{return void await lt(e,{kind:"Unregister",value:o},"Done",t)}catch(i){if(!rt(i,"NotAllowed"))throw i}}throw new ft(r.phrase?"Outdated":"NeedsPhrase")}function gu({id:r,card:e}){let t=(e?[e.value.hint]:
[]).filter(n=>ne(Xe,n).length<=M.noteBytes/2);return{kind:"Group",id:r,hints:t}}function wu(r,e,t){let n=new Map;for(let s of t)s.kind==="Group"&&n.set(s.id,[...s.hints,...n.get(s.id)??[]]);for(let{id:s}of e)
n.delete(s);return[...e.map(s=>fr.restore(r,s.save())),...[...n].map(([s,o])=>new fr(r,s,o))]}var cb=64;async function yu(r,e){let[t,n]=[new Array(r.length),r.entries()],s=async()=>{for(let[o,i]of n)t[o]=
await e(i)};return await Promise.all(Array.from({length:cb},s)),t}var fb=1024,Ts=class r{options;user;unfounded=new Map;constructor(e){this.options=e;let{key:t,transport:n,home:s,name:o="",timeLimitMs:i=2e4,spotCheckAfterMs:a=6e4,vouches:c=!0,protectsOwnership:f=!0}=e;
if(!Ze(o,M.labelBytes))throw new RangeError(`a name has at most ${M.labelBytes} bytes`);if(!(a>0))throw new RangeError("spotCheckAfterMs must be more than 0");let l=s?new lo(n,s.server,n.addresses(s)):
null,[u,h]=[new aa(n,l!==null),new xc(l,i)],d=s?.addresses&&{server:s.server,addresses:s.addresses},m=d&&Qt(d)?d:null;this.user={key:t instanceof Jt?t:Jt.import(t.exportSeed()),name:o,home:l,homeHint:m,
links:u,cards:new Map,dispatcher:h,timeLimitMs:i,spotCheckAfterMs:a,vouches:c,protectsOwnership:f}}async register(e,t){let{key:n,home:s,dispatcher:o,timeLimitMs:i}=this.user;if(!s)throw new RangeError(
"the client has no home");let a=n.signed(v.registration,{user:n.public,home:s.server,handle:e,certificate:n.credential});await lt(s,t?{kind:"RegisterWithToken",registration:a,token:t}:{kind:"Register",
value:a},"Done",i),o.tellAll({type:"Mended"})}unregister(e){return b0(this.user,e)}get keyring(){return this.user.key}withKeys(e){return new r({...this.options,key:e})}static async recover(e,t){let n=new r(
{...t,key:e.recovery()}),s=await pu(n.user,e),o=n.withKeys(Jt.restore(e,s));return o.withGroups([],s?o.keyring.open(s):[])}deposit(e,t){return mu(this.user,[{kind:"Handle",value:e},...t.map(gu)],[])}async replacement(e){
let{keyring:t,user:n}=this,{phrase:s}=t;if(!s)throw new ft("NeedsPhrase");let[o,i]=await pu(n,s).then(u=>[Jt.restore(s,u).keys.number,u?t.open(u):[]]).catch(()=>[0,[]]),[a,c]=[wu(n,e,i),Math.max(o,t.keys.
number)],l=(await yu(a,u=>u.laterKey(Hl).catch(()=>null))).map(u=>u!==null&&u-c<=fb?u:0);return this.withKeys(t.replacement(Math.max(c,...l))).withGroups(a,i)}async announceKeys(e){let[t,n]=[e.map(({id:i})=>i),
new Map],s=mu(this.user,e.map(gu),t).then(()=>null,i=>i),o=i=>[tr,rr].some(a=>(i instanceof nr?i.cause:i)instanceof a);return await yu(e,i=>i.announceKeys().catch(a=>o(a)||n.set(i.id,a))),{home:await s,
groups:n}}withGroups(e,t){let n=t.find(s=>s.kind==="Handle")?.value??null;return{client:this,groups:wu(this.user,e,t),handle:n}}async found(e,t,n="SinceJoin"){if(!Ze(t,M.streamNameBytes))throw new RangeError(
`a name has at most ${M.streamNameBytes} bytes`);let s=`${e.server} ${n} ${t}`,o=this.unfounded.get(s)??this.charterFor(e.server,n);this.unfounded.delete(s);try{let i=await this.chartered(e,o);return await i.
create(t),i}catch(i){throw this.unfounded.set(s,o),i}}charterFor(e,t="SinceJoin"){return m0(this.user,e,t)}async chartered(e,t){let{addresses:n}=e,{id:s,part:o}=await g0(this.user,e,t),i=this.group(s,
n?[{server:e.server,addresses:n}]:[]);return i.learn(o),i}async join(e,t){let n=tn(e),s=this.invited(n);return{group:s,session:await s.join(n,t)}}async diagnose(e){return p0(this.user,tn(e))}invited(e){
return new fr(this.user,e.group,e.hints,e)}group(e,t=[]){return new fr(this.user,e,t)}async open(e,t){let n=await e.read(),s=n===null?await t():this.restore(n);return s.keepIn(e),n===null&&await s.persist(),
s}inbox(e){return new vc(this.user,e)}restore(e){return fr.restore(this.user,e)}};var No=class{addresses({web:e}){return e&&lb(e)?[e.replace(/\/+$/,"")]:[]}async*call({address:e,body:t,signal:n}){let s={method:"POST",body:t,signal:n,redirect:"error",credentials:"same-origin",referrerPolicy:"\
no-referrer"},o=await fetch(e+Pd,s);if(o.status!==200||!o.body)throw new Error(`HTTP status ${o.status}`);let i=o.body.getReader();for(let a=await i.read();!a.done;a=await i.read())yield a.value}};function lb(r){
if(!URL.canParse(r))return!1;let{protocol:e,hostname:t}=new URL(r);return e==="https:"||e==="http:"&&/^(localhost|127(\.\d+){3}|\[::1\])$/.test(t)}function B(r,e,...t){let n=document.createElement(r);return e&&(n.className=e),n.append(...t),n}function ze(r,e,...t){let n=B("button",r,...t);return n.type="button",n.addEventListener("click",e),n}function v0(){
let r=e=>{e.detail<=1||(e.preventDefault(),e.stopPropagation())};addEventListener("click",r,{capture:!0})}function Q(r){let e=document.getElementById(r);if(!e)throw new Error(`the page has no #${r}`);
return e}function ye(r){return B("bdi","",Vt(r))}function Vt(r){return r.replace(/\p{Bidi_Control}/gu,"")}function kc(r){return/[^\s\p{Cc}\p{M}\p{Default_Ignorable_Code_Point}\u2800]/u.exec(r)?.[0]}function Is(r){
return r.required=!0,r.addEventListener("input",()=>r.setCustomValidity(kc(r.value)?"":"Type a name that can be seen.")),r}function xu(r){return kc(r)?.toUpperCase()??""}function Ec(r,e){let t=B("span",
"avatar",xu(e));return t.style.setProperty("--hue",String(Number.parseInt(r.slice(0,4),16)%360)),t.dataset.key=r,t.ariaHidden="true",t}function Sc(r,e){let t=r.querySelector(".unread")??r.appendChild(
B("span","unread"));t.textContent=e>999?"999+":`${e}`,e===0&&t.remove()}function Ls(...r){let e=Object.assign(ze("close",()=>t.remove()),{ariaLabel:"Close"}),t=B("p","banner",B("span","",...r),e);return t}
function Pr(r){let e=B("code","",r.slice(0,8));return e.title=r,e}function Je(r,e){return`${r.toLocaleString("en")} ${e}${Number(r)===1?"":"s"}`}function Ac(){let{port1:r,port2:e}=new MessageChannel;return new Promise(
t=>{r.onmessage=t,e.postMessage(null)}).finally(()=>r.close())}var k0={invite:"Group id",chain:"Authority chain",snapshot:"Snapshot",history:"History",tail:"Live tail"},Oc=class{lines=new Map;serverNames=new Map;constructor(){for(let e of Object.keys(k0))this.lines.
set(e,Object.assign(B("li",""),{id:`check-${e}`})),this.set(e,"waiting");Q("checks").replaceChildren(...this.lines.values())}set(e,t,...n){let s=this.lines.get(e);s?.setAttribute("class",t),e==="tail"&&
(Q("details").className=`pill mark ${t}`),s?.replaceChildren(B("strong","",k0[e],B("span","unseen",`: ${t}. `)),B("small","",...n))}failRunning(){for(let[e,t]of this.lines)t.className==="running"&&this.
set(e,"failed")}server(e){let t=this.serverNames.get(e),n=B("span","who",...t?[ye(t)," "]:[],Pr(e));return n.dataset.server=e,n}showChain(e,{card:t}){if(t){let{server:s}=t.value.hint;this.serverNames.
set(s,t.value.name);for(let o of document.querySelectorAll(`[data-server="${s}"]`))o.replaceWith(this.server(s))}this.set("chain","passed",`${Je(e.records.length,"signed record")} from that id`);let n=e.
tenures.map(({number:s,server:o})=>{let i=e.tenures[s+1]?.copied===null?"sealed":"ended by a loss",a=s===e.current.number;return B("li",a?"current":"",this.server(o),B("small","",`Tenure ${s}, ${a?"go\
verns now":i}`))});Q("tenures").replaceChildren(...n)}showSnapshot({statement:e,streams:t}){this.set("snapshot","passed",`${Je(t.length,"stream")}, signed by tenure ${e.value.tenure}`)}};var ub=2e3;function Ho(r){return(r instanceof se?r.errors.map(({cause:t})=>t):[r]).find(t=>t instanceof Te)}async function Gt(r,e=t=>{}){for(;;){let t=new Promise(n=>setTimeout(n,ub*(1+Math.random())));
try{return await r()}catch(n){if(!(n instanceof se||n instanceof At)||Ho(n))throw n;e(n),await t}}}var ku=(r,e)=>e.some(t=>r instanceof t),E0,S0;function hb(){return E0||(E0=[IDBIndex,IDBObjectStore,IDBCursor,IDBDatabase,IDBTransaction])}function db(){return S0||(S0=["advance","continue","continueP\
rimaryKey"].map(r=>IDBCursor.prototype[r]))}var Eu=new WeakMap,bu=new WeakMap,Mc=new WeakMap;function pb(r){let e=new Promise((t,n)=>{let s=()=>{r.removeEventListener("success",o),r.removeEventListener(
"error",i)},o=()=>{t($n(r.result)),s()},i=()=>{n(r.error),s()};r.addEventListener("success",o),r.addEventListener("error",i)});return Mc.set(e,r),e}function mb(r){if(Eu.has(r))return;let e=new Promise(
(t,n)=>{let s=()=>{r.removeEventListener("complete",o),r.removeEventListener("error",i),r.removeEventListener("abort",i)},o=()=>{t(),s()},i=()=>{n(r.error||new DOMException("AbortError","AbortError")),
s()};r.addEventListener("complete",o),r.addEventListener("error",i),r.addEventListener("abort",i)});Eu.set(r,e)}var Su={get(r,e,t){if(r instanceof IDBTransaction){if(e==="done")return Eu.get(r);if(e===
"store")return t.objectStoreNames[1]?void 0:t.objectStore(t.objectStoreNames[0])}return $n(r[e])},set(r,e,t){return r[e]=t,!0},has(r,e){return r instanceof IDBTransaction&&(e==="done"||e==="store")?!0:
e in r}};function R0(r){Su=r(Su)}function gb(r){return db().includes(r)?function(...e){return r.apply(Au(this),e),$n(this.request)}:function(...e){return $n(r.apply(Au(this),e))}}function wb(r){return typeof r==
"function"?gb(r):(r instanceof IDBTransaction&&mb(r),ku(r,hb())?new Proxy(r,Su):r)}function $n(r){if(r instanceof IDBRequest)return pb(r);if(bu.has(r))return bu.get(r);let e=wb(r);return Object.is(e,r)||
(bu.set(r,e),Mc.set(e,r)),e}var Au=r=>Mc.get(r);function T0(r,e,{blocked:t,upgrade:n,blocking:s,terminated:o}={}){let i=indexedDB.open(r,e),a=$n(i);return n&&i.addEventListener("upgradeneeded",c=>{n($n(
i.result),c.oldVersion,c.newVersion,$n(i.transaction),c)}),t&&i.addEventListener("blocked",c=>t(c.oldVersion,c.newVersion,c)),a.then(c=>{o&&c.addEventListener("close",()=>o()),s&&c.addEventListener("v\
ersionchange",f=>s(f.oldVersion,f.newVersion,f))}).catch(()=>{}),a}var yb=["get","getKey","getAll","getAllKeys","count"],xb=["put","add","delete","clear"],vu={};function A0(r,e){if(!(r instanceof IDBDatabase&&!(e in r)&&typeof e=="string"))return;if(vu[e])return vu[e];
let t=e.replace(/FromIndex$/,""),n=e!==t,s=xb.includes(t);if(!(t in(n?IDBIndex:IDBObjectStore).prototype)||!(s||yb.includes(t)))return;let o=async function(i,...a){let c=this.transaction(i,s?"readwrit\
e":"readonly"),f=c.store;return n&&(f=f.index(a.shift())),(await Promise.all([f[t](...a),s&&c.done]))[0]};return vu[e]=o}R0(r=>({...r,get:(e,t,n)=>A0(e,t)||r.get(e,t,n),has:(e,t)=>!!A0(e,t)||r.has(e,t)}));
var bb=["advance","continue","continuePrimaryKey"],O0={},Ou=new WeakMap,I0=new WeakMap,vb={get(r,e){if(!bb.includes(e))return r[e];let t=O0[e];return t||(t=O0[e]=function(...n){Ou.set(this,I0.get(this)[e](
...n))}),t}};async function*kb(...r){let e=this;if(e instanceof IDBCursor||(e=await e.openCursor(...r)),!e)return;e=e;let t=new Proxy(e,vb);for(I0.set(t,e),Mc.set(t,Au(e));e;)yield t,e=await(Ou.get(t)||
e.continue()),Ou.delete(t)}function M0(r,e){return e===Symbol.asyncIterator&&ku(r,[IDBIndex,IDBObjectStore,IDBCursor])||e==="iterate"&&ku(r,[IDBIndex,IDBObjectStore])}R0(r=>({...r,get(e,t,n){return M0(
e,t)?kb:r.get(e,t,n)},has(e,t){return M0(e,t)||r.has(e,t)}}));var Mu="guildhall.group.",Eb=1e3,Sb=new Intl.Collator(void 0,{numeric:!0});function _0(){navigator.storage?.persist()}function Po(){return localStorage.getItem("guildhall.name")??""}function Tc(r){localStorage.
setItem("guildhall.name",r)}function Dr(){return Object.keys(localStorage).filter(t=>t.startsWith(Mu)).sort().map(t=>JSON.parse(localStorage.getItem(t)??"")).sort((t,n)=>Sb.compare(t.name,n.name))}var L0;
async function Ab(r){L0??=T0("guildhall",1,{upgrade:t=>t.createObjectStore("groups")});let e=await L0;return{read:async()=>await e.get("groups",r)??null,async update(t){let{store:n,done:s}=e.transaction(
"groups","readwrite",{durability:"strict"});await Promise.all([n.get(r).then(o=>n.put(t(o??null),r)),s])}}}var Ur=class r{constructor(e,t,n){this.group=e;this.store=t;[this.name,this.open,this.end]=[n?.
name,n?.open??e.id,n?.end??null],this.lastTenure=e.chain?.current.record;let s=()=>this.state==="owed"&&this.save();addEventListener("pagehide",s),document.addEventListener("visibilitychange",s)}group;store;name;open;end;lastTenure;state="\
ready";isKept=!1;static async open(e,t,n=null){let[s,o]=[Rc(t),await Ab(t)],i=await o.read(),a=i??s?.saved,c=a?e.restore(a):n?e.invited(n):e.group(t);return i===null&&c.markDeliveredRead(),new r(c,o,s)}keep(){
return this.isKept||this.group.keepIn(this.store),this.isKept=!0,this.group}setEnd(e){return this.end=e,this.save()}setOpen(e){this.open=e,this.list(Rc(this.group.id)?.saved)}async save(){this.name!==
void 0&&(await this.keep().persist(),this.list(void 0))}list(e){let{group:t,name:n="",open:s,end:o}=this,i={id:t.id,name:n,open:s,end:o,saved:e,visitedMs:Date.now()};localStorage.setItem(Mu+t.id,JSON.
stringify(i))}saveSoon(){if(this.state!=="ready"){this.state="owed";return}this.save(),this.state="pausing",setTimeout(()=>{let e=this.state==="owed";this.state="ready",e&&this.saveSoon()},Eb)}};function Rc(r){
return JSON.parse(localStorage.getItem(Mu+r)??"null")}function Bs(){let[r,e]=[localStorage.getItem("guildhall.keys"),localStorage.getItem("guildhall.key")];return r?JSON.parse(r):e?{keyring:e}:C0(Jt.generate())}function _s(r){return localStorage.setItem(
"guildhall.keys",JSON.stringify(r)),r}function C0(r){return _s({keyring:r.export(),unsaved:r.phrase?.words()})}function _t(){return Jt.import(Bs().keyring)}function N0(){let r=({public:t,keys:n})=>`${t}\
 ${n.number}`,e=r(_t());addEventListener("storage",({key:t})=>t==="guildhall.keys"&&r(_t())!==e&&location.reload())}function Bc(){return Bs().unsaved}function Ic(r){return Promise.all(Dr().map(async({
id:e})=>(await Ur.open(r,e)).group))}function B0({home:r,groups:e}){if(e.size>0)throw new Error(`${e.size} of your groups did not take the change, and your earlier key may still work there`);if(r)throw r}
var Ob=3e3,_c=class{constructor(e){this.home=e;this.options={home:e,transport:new No}}home;options;client(e=""){return new Ts({...this.options,key:_t(),name:e,protectsOwnership:!Bc()})}async register(e,t){
await e.register(Lc(e),t).catch(n=>{if(!(n instanceof Fe&&n.problem.kind==="HandleTaken"))throw n})}async registerUnlessSilent(e){let t=new Promise(n=>setTimeout(n,Ob));await Promise.race([Gt(()=>this.
register(e)),t])}async list(e,t){let n=[...new Set([t.id,...Dr().map(({id:s})=>s)])].sort().join();Bs().listed===n||!e.keyring.certificate||(await e.deposit(Lc(e),[t,...await Ic(e)]),_s({...Bs(),listed:n}))}async addPhrase(){
let e=Bs();C0(_t().withRecovery());let t=this.client();await t.deposit(Lc(t),[]).catch(n=>{throw n instanceof ft&&_s(e),n}),B0(await t.announceKeys(await Ic(t)))}async confirmSaved(e){let t=this.client();
t.keyring.unlocked(gr.parse(e)),await this.register(t),await t.deposit(Lc(t),await Ic(t)),_s({...Bs(),unsaved:void 0})}async replaceKey(e){let t=this.client().withKeys(_t().unlocked(gr.parse(e))),{client:n,
groups:s}=await t.replacement(await Ic(t));_s({keyring:n.keyring.export()}),B0(await n.announceKeys(s))}async restore(e){let[{client:t,groups:n},s]=[await Ts.recover(gr.parse(e),this.options),_t()],o=s.
public===t.keyring.public;if(!o&&Dr().length>0)throw new Error("this browser holds another member, who would be lost; use another browser profile");_s({keyring:(o&&s.keys.number>t.keyring.keys.number?
s:t.keyring).export()});let i=async a=>{let c=await a.snapshot().catch(()=>null),f=await Ur.open(t,a.id);f.group.merge(a.save()),f.name=c?c.streams[0]?.state.settings.name:f.name??a.id.slice(0,8),await f.
save()};await Promise.all(n.map(i))}};function Lc({keyring:r}){return`web-${r.public.slice(0,16)}`}var H0="No server could answer for this group. Try again in a moment.",Mb={InviteInvalid:"This invite has expired, is used up or was revoked, or its circle has banned you or is holding it back. Ask fo\
r a new one.",WrongKey:"The key in this browser has been replaced. Restore from your recovery phrase to go on.",Banned:"You are banned from this group.",NoAccess:"You are not a member here. To come in\
, you need an invite."};function Ru(r,e){return r instanceof se&&r.errors.some(({cause:t})=>t instanceof Fe&&t.problem.kind===e)}function Fr(r){let e=r instanceof Z&&Mb[r.refusal];if(e)return e;if(r instanceof
Fe&&r.problem.kind==="Full")return"This server is full, and takes no more accounts. Ask its operator for more room.";if(r instanceof nr)return`No receipt came, so that may or may not be saved. ${Fr(r.
cause)}`;if(r instanceof qt)return"The server is full. Members can still read, leave and delete. Ask its operator for more room.";let t=o=>Ru(r,o);if(t("Full"))return"Your home says that the group's s\
erver is full. Ask its operator for more room.";if(t("Stopped"))return"Your home says that the group is stopped. Ask the operator of its server.";if(r instanceof Fe&&r.problem.kind==="BadToken")return"\
That token is not valid. It may have expired, or be used up.";if(Tu(r))return`This server does not let you register. Ask its operator for a token, or to allow your key: ${_t().public}`;let n=Ho(r);if(n)
return`A server's answer failed the check \u201C${n.failure}\u201D, and was thrown away.`;if(r instanceof se)return H0;let s=Vt(r instanceof Error?r.message:String(r));return`${s.charAt(0).toUpperCase()}${s.
slice(1)}.`}function P0(r){let e=Fr(r instanceof nr?r.cause:r);return`${e===H0?"No receipt has come yet.":e} The page keeps trying.`}function Tu(r){return r instanceof Fe&&r.problem.kind==="NotAllowed"}
function st(r){let e=r instanceof Ne&&r.evidence,t=e?ze("link",()=>Rb(e),"Save the evidence"):"";Q("problem").replaceChildren(Ls(Fr(r),t&&" ",t))}async function Cc(r,e){r.inert=!0;try{await e()}catch(t){
r.inert=!1,st(t)}}function jr(){Q("problem").replaceChildren()}function Rb(r){let e=URL.createObjectURL(new Blob([new Uint8Array(r)]));Object.assign(document.createElement("a"),{href:e,download:"fork.\
evidence"}).click()}var qr=Q("dialog");function Bt(r,e,t,n){let s=!1,[o,i]=[B("p",""),B("button","",t)];[o.role,i.type,qr.ariaLabel]=["alert","submit",r];let a=ze("link",()=>qr.close(),"Not now"),c=B("form","",B("h1","",
r),...e,o,B("footer","",i,a));return c.addEventListener("submit",async f=>{f.preventDefault(),[i.disabled,o.textContent]=[!0,""];try{await n(),s=!0,c.isConnected&&qr.close()}catch(l){o.append(Fr(l))}i.
disabled=!1}),qr.replaceChildren(c),qr.onclose=()=>qr.open||c.remove(),qr.open||qr.showModal(),(c.querySelector("textarea, input")??i).focus(),new Promise(f=>qr.addEventListener("close",()=>f(s),{once:!0}))}
function $r(r,e){return B("label","",r,e)}var Nc=class{constructor(e,t){this.group=e;this.enter=t}group;enter;draw(e,t){let n=e&&!e.settings.rules.closed,s=n&&(e.role!=="Member"||!e.settings.rules.no_circles);Iu("new-circle",s&&(()=>this.createCircle())),
Iu("make-invite",n&&t&&t.role!=="Member"&&(()=>this.invite(e,t)));let o=t?.id===this.group.id;Iu("leave",t&&!(o&&t.role==="Owner")&&(()=>this.leave(t))),Q("leave").textContent=`Leave this ${o?"group":
"circle"}`}createCircle(){let e=Is(B("input",""));Bt("New circle",["Only those whom you invite can see a circle, or tell that it exists.",$r("Name",e)],"Create",async()=>this.enter(await this.group.createCircle(
e.value.trim())))}invite(e,t){let n=e.role==="Member"?[t.id]:[e.id,t.id],s=e.role==="Member"?"Any member of the group who has":"Anyone who has",o=B("div","",`${s} the link can join `,ye(t.settings.name),
" for 7 days.");Bt("Invite people",[o],"Make a link",async()=>{let i=new URL(`#${await this.group.invite(n)}`,location.href).href,a=Object.assign(B("textarea",""),{value:i,readOnly:!0,rows:5});Bt("Inv\
ite people",[o,$r("Link",a)],"Copy",()=>navigator.clipboard.writeText(i)),a.select()})}leave({id:e,settings:t}){let n=e===this.group.id?" or its circles":"",s=["You will no longer be able to read ",ye(
t.name),`${n}. Your messages stay.`];Bt("Leave?",[B("div","",...s)],"Leave",()=>this.group.leave(e))}};function Iu(r,e){Object.assign(Q(r),{hidden:!e,onclick:e||null})}var Hc=class{constructor(e,t){this.stream=e;this.send=t;this.box.value="";let n=Q("compose");n.addEventListener("keydown",s=>{s.target!==this.box||s.key!=="Enter"||s.shiftKey||s.isComposing||(s.preventDefault(),
n.requestSubmit())}),n.addEventListener("submit",s=>{s.preventDefault(),this.box.value.trim()&&this.submit(),this.focus()})}stream;send;box=Q("draft");drafts=new Map;focus(){this.box.focus()}show(e){this.
drafts.set(this.stream,this.box.value),this.stream=e;let t=this.box.cloneNode();t.value=this.drafts.get(e)??"",this.box.replaceWith(t),this.box=t}close(){Q("compose").hidden=!this.box.value}submit(){jr();
try{if(new TextEncoder().encode(this.box.value).length>M.bodyBytes)throw new RangeError(`a message has at most ${Je(M.bodyBytes,"byte")}`);this.send(this.stream,this.box.value),this.box.value=""}catch(e){
st(e)}}};var Tb={receipt:"Waiting for a receipt",tail:"Waiting for a message that is saved"},Ib="This group cannot be reached. It will catch up by itself.",Lb="The group's server no longer shows the history th\
at this browser has checked. Tell the group's owner",[_b,Bb]=[5,2e3],Pc=class{constructor(e,t){this.checks=e;this.register=t}checks;register;pause="Catching up";isOut=!1;isBroken=!1;offsetS=0;backlog;isRegistering=!1;awaited=null;session=null;ended=new AbortController;watch(e){
let{signal:t}=this.ended;this.session=e,addEventListener("offline",()=>this.reconnect("This device is offline"),{signal:t}),addEventListener("online",()=>this.reconnect(),{signal:t}),document.addEventListener(
"visibilitychange",()=>document.hidden||this.reconnect(),{signal:t})}reconnect(e="Reconnecting"){this.session?.reconnect(),this.pause=e,this.draw()}handle(e){if(e.kind==="Snapshot")[this.pause,this.isOut,
this.isBroken]=["Catching up",!1,!1],this.offsetS=e.snapshot.statement.value.time-performance.now()/1e3;else if(e.kind==="Commits"&&!this.pause)this.noteAge(e.state.tip.time);else if(e.kind==="CaughtU\
p")this.pause=null;else if(e.kind==="Reachable")this.isOut=!e.isReachable;else if(e.kind==="Reconnecting")this.pause=`Reconnecting. ${Fr(e.cause)}`,this.isOut||=e.cause instanceof se||e.cause instanceof
At,this.isBroken||=["Rollback","Fork"].includes(Ho(e.cause)?.failure??""),Ru(e.cause,"NotRegistered")&&this.registerAgain();else return;this.draw()}get isFollowing(){return!this.ended.signal.aborted}checkHistory(){
if(this.isBroken)throw new Error("nothing is sent until the server shows this history again")}noteAge(e){let t=()=>{this.backlog=void 0,this.draw()};clearTimeout(this.backlog),this.backlog=performance.
now()/1e3+this.offsetS-e>_b?setTimeout(t,Bb):void 0}async registerAgain(){this.isRegistering||(this.isRegistering=!0,await this.register().catch(e=>e instanceof se||st(e)),this.isRegistering=!1)}setAwaited(e){
this.awaited=e,this.draw()}end(){this.ended.abort(),Q("outage").replaceChildren(),this.checks.set("tail","waiting","Ended")}draw(){if(this.ended.signal.aborted)return;let e=this.isBroken?`${Lb}.`:this.
isOut?Ib:"";Q("outage").textContent!==e&&(Q("outage").textContent=e);let t=this.backlog?"Catching up":this.awaited&&Tb[this.awaited],n=this.pause??(this.isOut?"Waiting for the authority":t);this.checks.
set("tail",n?"running":"passed",n??"Each commit links to the last")}};var U0=5;function Cb({addressed:r}){let{content:e}=r.entry;return e.kind==="SetName"?"a change of name":e.kind==="Message"&&/^text\//i.test(e.content_type)?ye(new TextDecoder().decode(e.body).slice(0,
80)):`a ${e.kind.toLowerCase()}`}var Uc=class{constructor(e,t){this.group=e;this.keep=t}group;keep;root=Object.assign(B("div","offer"),{id:"lost",hidden:!0});draw(){let e=this.group.lost();this.root.hidden=
e.length===0;let t=e.slice(0,U0).flatMap((a,c)=>[c>0?", ":"",Cb(a)]),n=ze("link",()=>Cc(n,()=>this.each(e,a=>this.group.repeat(a))),"Send again"),s=ze("link",()=>this.each(e,a=>this.group.dismiss(a)),
"Dismiss"),i=[`The server ${e.every(({isCertain:a})=>a)?"has":"may have"} lost ${Je(e.length,"commit")} of yours: `,...t];this.root.replaceChildren(B("p","",...i,e.length>U0?", and more. ":". ",n," ",
s))}async each(e,t){try{for(let n of e)await t(n)}finally{this.keep(),this.draw()}}};var Dc=class{lines=new Map;show(e,...t){this.drop(e);let n=Ls(...t);this.lines.set(e,n),Q("notice").prepend(n)}drop(e){this.lines.get(e)?.remove(),this.lines.delete(e)}};function Lu(r){return`The grou\
p has gone on from a copy. What was saved after ${new Date(r*1e3).toLocaleString()} may be lost.`}function D0({current:{copied:r,server:e},tenures:t},n){if(r!==null)return[Lu(r)];let s=n.server(e);return t.
at(-2)?.server===e?["The group's server, ",s,", has a new key. The owner signed for it."]:["The group was just handed to ",s,". The owner and both servers signed for it."]}var Nb=20,Fc=class{constructor(e,t){this.group=e;this.people=t;this.root.id="offers",this.root.ariaLabel="Offers"}group;people;root=B("ul","");rows=new Map;drawn="";asked=0;mayHaveAny=!1;handle({kind:e}){
(e==="Offers"||(e==="Snapshot"||e==="Reachable")&&this.mayHaveAny)&&this.refresh()}async refresh(){this.mayHaveAny=!0;let e=++this.asked,n=await Gt(async()=>{let a=[];if(e===this.asked)for await(let c of this.
group.offers())a.push(c);return a}).catch(()=>null);if(!n||e!==this.asked||(this.mayHaveAny=n.length>0,JSON.stringify(n)===this.drawn))return;this.drawn=JSON.stringify(n);let s=n.sort((a,c)=>c.expires-
a.expires).slice(0,Nb),o=n.length-s.length,i=s.map(a=>[JSON.stringify(a),a]);this.rows=new Map(i.map(([a,c])=>[a,this.rows.get(a)??this.row(c)])),this.root.replaceChildren(...this.rows.values(),...o>0?
[B("li","offer",`and ${Je(o,"older offer")}`)]:[])}row({circle:e,name:t,maker:n}){let s=async a=>{await Cc(i,()=>this.group.write(e,{kind:a})),await this.refresh()},o=["Accept","Decline"].map(a=>ze("l\
ink",()=>s(a),a)),i=B("li","offer",B("span","",this.people.label(n)," offers you a place in ",ye(t)),...o);return i}};var jc=class{constructor(e,t){this.outbox=e;this.screen=t;e.onChange(()=>this.draw())}outbox;screen;rows=new Map;seen=new Set;isStarted=!1;start(){this.isStarted=!0,this.draw()}send(e,t){this.added(this.
outbox.addText(crypto.randomUUID(),e,t))}retract({stream:e,position:t,entry:n}){let s=`retract ${e} ${t} `;if(!n||[...this.rows.keys()].some(i=>i.startsWith(s)))return;let o={kind:"Retract",position:t,
salt_hash:v.salt(n.salt)};this.added(this.outbox.add(s+crypto.randomUUID(),e,o))}saw(e){if(this.isStarted&&this.rows.size===0)return;let t=new Set(e.map(({header:n})=>n.author));for(let{id:n,status:s,
authorHash:o}of this.outbox.items())s==="Waiting"&&t.has(o)&&this.seen.add(n);this.draw()}added(e){e.catch(st),this.start(),Q("outbox").lastElementChild?.scrollIntoView({block:"nearest"})}draw(){if(!this.
isStarted)return;let e=new Map(this.outbox.items().flatMap(n=>this.isListed(n)?[[n.id,n]]:[]));for(let[n,{shown:s,content:o}]of this.rows){if(e.has(n))continue;s.remove(),this.rows.delete(n);let i=o?.
kind==="Message"&&this.outbox.get(n);i&&this.screen.stream(i.stream)?.timeline.scrollToEnd()}for(let n of e.values())this.drawRow(n);let t=n=>[...e.values()].some(s=>s.status===n&&this.isReadable(s));
this.screen.setAwaited(t("Sent")?"tail":t("Waiting")?"receipt":null)}isListed(e){let{id:t,stream:n,position:s}=e;return s===null?!this.seen.has(t):(this.seen.delete(t),this.rows.has(t)&&(!this.isReadable(
e)||s>=(this.screen.stream(n)?.timeline.end??0n)))}isReadable({stream:e,position:t}){let n=this.screen.stream(e)?.timeline.member.floor;return n!==void 0&&(t??n)>=n}drawRow(e){let t=this.rows.get(e.id)??
this.addRow(e),[n,s,o]=this.describe(e);if(t.status===n+o)return;let i=(f,l)=>ze("link",()=>l().catch(st),f),a=n==="held"||n==="failed"&&e.content,c=B("small","",s,ye(t.streamName),o);a&&c.append(i("S\
end again",()=>this.outbox.retry(e.id))),n!=="waiting"&&n!=="saved"&&c.append(i(a?"Discard":"Dismiss",()=>this.outbox.discard(e.id))),[t.status,t.shown.className]=[n+o,n],t.shown.lastElementChild?.replaceWith(
c)}addRow({id:e,stream:t,content:n}){let s=this.screen.stream(t),o=n?.kind==="Retract"?["Retract: ",ye(s?.timeline.textAt(n.position)?.slice(0,80)??`#${n.position}`)]:[ye(n?.kind==="Message"?new TextDecoder().
decode(n.body):"")],i=B("li","",B("p","unsent",...o),B("small","")),a={shown:i,content:n,streamName:s?.name??"a circle that you are no longer in",status:""};return this.rows.set(e,a),Q("outbox").append(
i),a}describe(e){let[{status:t,failure:n},{problem:s}]=[e,this.outbox];return n?["failed","To ",`: ${Hb(n)}`]:t==="Waiting"?s?["held","To ",`: ${P0(s)}`]:["waiting","Sending to ",""]:this.isReadable(e)?
["saved","Saved in ",""]:["unreadable","Saved in ",", where you can no longer read it."]}};function Hb(r){return r==="Unknown"?"It may have been saved before you were removed.":r==="Lost"?"The server \
has lost a message of yours, which this browser no longer has.":Fr(r==="NotMember"?new hs:new Z(r))}var Pb=500,qc=class{constructor(e,t){this.group=e;this.onNewKey=t}group;onNewKey;keyNumbers=new Map;former=new Set;names=new Map;current=new Set;wanted=new Set;isAsking=!1;edits=null;isDrawn=!0;label(e){
return this.want(e),this.knownLabel(e)}knownLabel(e){let t=B("span","who",ye(this.nameOf(e))," ",Pr(e));return t.dataset.key=e,t.classList.toggle("former",this.former.has(e)),t}avatar(e){return Ec(e,this.
nameOf(e))}keyTag(e,t,n){let s=B("small","tag");return Object.assign(s.dataset,{signer:e,number:t,words:n}),s.title="A key is replaced when a device is lost or stolen.",this.drawTag(s),s}drawTag(e){let{
signer:t="",number:n,words:s=""}=e.dataset;!e.textContent&&(this.keyNumbers.get(t)??0)>Number(n)&&(e.textContent=s)}holdTo(e){this.edits!==e&&this.current.clear(),this.edits=e}notePurges(e){e.some(({header:t,
changesRoster:n})=>t.class==="Purge"&&n)?this.refresh():this.former.size>0&&e.some(({entry:t})=>t?.content.kind==="Purge")&&this.refresh()}refresh(){this.current.clear();for(let{dataset:e}of document.
querySelectorAll("[data-key]"))this.want(e.key??"")}setRow(e,t){this.current.add(e),this.note(e,t)}note(e,{profile:t,keys:n}){let s=this.keyNumbers.get(e)??n.number;this.former.delete(e),this.names.set(
e,t.name),this.keyNumbers.set(e,Math.max(s,n.number)),n.number>s&&this.onNewKey(e),this.isDrawn=!1}want(e){this.current.has(e)||(this.current.add(e),this.wanted.add(e),this.isAsking||this.ask())}async ask(){
for(this.isAsking=!0,await Ac();this.wanted.size>0;){let e=[...this.wanted];this.wanted.clear();try{let t=await Gt(()=>this.group.members(this.group.id,e));for(let[o,i]of t)this.note(o,i);this.draw();
let n=e.filter(o=>!t.has(o)),s=n.length>0?await Gt(()=>this.recentNames()):null;for(let o of n)this.former.add(o),this.names.set(o,s?.get(o)??"");this.isDrawn=!1,this.draw()}catch(t){t instanceof Z||st(
t)}}this.isAsking=!1}async recentNames(){let e=new Map,{page:t}=await this.group.read(this.group.id,{kind:"Before",end:2n**64n-1n,count:Pb});for(let{author:n,content:s}of t.flatMap(({entry:o})=>o??[]))
s.kind==="Join"||s.kind==="Create"?e.set(n,s.profile.name):s.kind==="SetProfile"?e.set(n,s.value.name):s.kind==="SetName"&&e.set(n,s.value);return e}draw(){if(!this.isDrawn){this.isDrawn=!0;for(let e of document.
querySelectorAll("[data-key]")){let t=e.dataset.key??"",n=e.querySelector("bdi"),s=n?this.nameOf(t):xu(this.nameOf(t));e.classList.toggle("former",this.former.has(t)),(n??e).textContent!==s&&((n??e).textContent=
s)}for(let e of document.querySelectorAll("[data-signer]"))this.drawTag(e)}}nameOf(e){let t=this.names.get(e)??"";return kc(t)?Vt(t):"someone"}};var Ub=1e3,F0=40,j0={Owner:0,Moderator:1,Member:2},$c=class{constructor(e,t,n,s){this.group=e;this.stream=t;this.people=n;this.onChange=s}group;stream;people;onChange;roles=new Map;listed=null;wanted=null;isListing=!1;async load({
tip:e}){if(this.wanted=e.roots.roster,!this.isListing){this.isListing=!0;try{for(;this.listed!==this.wanted;){let t=this.wanted;this.roles=await Gt(()=>this.list()),this.listed=t;for(let[n]of this.shown())
this.people.want(n);this.onChange()}}catch(t){t instanceof Z||st(t)}this.isListing=!1}}follow(e){e.members<=F0&&this.load(e)}roleOf(e){return this.roles.get(e)}rows(e){let t=this.shown(),n=t.map(([o,i])=>B(
"li","",this.people.avatar(o),this.people.knownLabel(o),this.people.keyTag(o,0,"new key"),i==="Member"?"":B("small","role",i.toLowerCase()))),s=e-BigInt(t.length);return s>0n&&t.length>0?[...n,B("li",
"more",`and ${Je(s,"other")}`)]:n}shown(){return[...this.roles].sort(([,e],[,t])=>j0[e]-j0[t]).slice(0,F0)}async list(){let e=new Map;for await(let[t,n]of this.group.list(this.stream,"Roster"))if(this.
stream===this.group.id&&this.people.setRow(t,n),e.set(t,n.role).size>=Ub)break;return e}};var Kc=class{root;choose;name=ye("");constructor(e,t){this.choose=ze(e,t,this.name),this.root=B("li","",this.choose)}draw(e,t,n){this.name.textContent!==Vt(e)&&(this.name.textContent=Vt(e)),Sc(this.choose,
t),this.choose.ariaCurrent=String(n)}};var Db=300,Fb=new Intl.DateTimeFormat(void 0,{timeStyle:"short"}),jb=new Intl.DateTimeFormat(void 0,{dateStyle:"medium",timeStyle:"medium"}),qb=new Intl.DateTimeFormat(void 0,{dateStyle:"full"});function _u({
header:r}){return qb.format(r.time*1e3)}function Uo(r,{position:e,id:t,header:n},...s){let o=n.time*1e3,i=B("span","stamp",Fb.format(o),B("span","",` \xB7 #${e}`));return i.title=`${jb.format(o)}
Commit ${t}
Tenure ${n.tenure}`,B("li",r,...s,i)}function Bu(r,e){let t=` A message was here, and commit #${e} provably removed it.`;return Uo("withheld",r,B("p","",B("strong","","Withheld."),t))}function q0(r,e){
if(!r.entry)return Bu(r,r.purge);let{author:t,content:n}=r.entry,{people:s,checks:o}=e;if(n.kind==="Seal"){if(e.serverOf(r.header.tenure)===n.server)return Uo("event",r,B("p","",o.server(n.server)," t\
ook a new key for this group"));let l=[` Tenure ${r.header.tenure} sealed this stream. It goes on under `,o.server(n.server)];return Uo("seal",r,B("p","",B("strong","","Handoff."),...l))}if(n.kind!=="\
Message")return Uo("event",r,B("p","",...$b(n,s.label(t),e)));let i=/^text\//i.test(n.content_type)?B("p","text",Vt(new TextDecoder().decode(n.body))):B("p","opaque",`${Je(n.body.length,"byte")} of `,
ye(n.content_type));i.dir="auto";let{signer:a}=r.entry.annex,c=s.keyTag(t,a.kind==="Certified"?a.value.number:0,"earlier key"),f=Uo("message",r,s.avatar(t),B("div","author",s.label(t),c),i);if(t===e.me){
let l=ze("link retract",()=>e.retract(r),"Retract");f.append(l),f.tabIndex=-1}return f}function $0(r,{entry:e,header:t}){let n=JSON.stringify(r.entry?.annex.signer)===JSON.stringify(e?.annex.signer);return r.
entry?.author===e?.author&&n&&t.time-r.header.time<Db}function $b(r,e,{people:t,checks:n}){switch(r.kind){case"Create":return[e," created ",ye(r.name)];case"Join":return[e," joined"];case"Add":return[
e," added ",t.label(r.user)];case"Offer":return[e," offered a place to ",t.label(r.user)];case"Accept":return[e," joined"];case"Decline":return[e," declined a place"];case"Certify":return[t.label(r.user),
r.certificate.number?" replaced their key":" added a recovery key"];case"Upgrade":return["The server moved this stream to a newer format"];case"Close":return["The last member went, and the server clos\
ed this circle"];case"Leave":return[e," left"];case"Kick":return[e," removed ",t.label(r.user)];case"Ban":return[e," banned ",t.label(r.user)];case"Unban":return[e," lifted the ban on ",t.label(r.user)];case"\
SetRole":return[e," made ",t.label(r.user),` a ${r.role.toLowerCase()}`];case"SetName":return[e," changed their name"];case"SetHome":return[e," changed their home"];case"SetProfile":return[e," changed\
 their profile"];case"Set":return[e,...Wb(r.value)];case"Invite":return[e," made an invite"];case"Revoke":return[e," revoked an invite"];case"PauseInvite":return[e,r.is_paused?" paused an invite":" re\
sumed an invite"];case"RateInvite":return[e,` let an invite admit ${r.per_minute??"any number"} a minute`];case"Retract":return[e,` retracted #${r.position}`];case"Purge":return[e,` purged ${r.ranges.
map(({start:s,end:o})=>o>s+1n?`#${s} to #${o-1n}`:`#${s}`).join(", ")}`];case"PassOwnership":return[t.label(r.user)," is now the owner"];case"Removal":return[t.label(r.user)," is no longer in the grou\
p"];case"Expire":return[`Messages before #${r.before} expired`];case"Home":return["The addresses of the home ",n.server(r.home)," were noted"];case"Loss":return[`The server went on from a copy. Anythi\
ng from #${r.first_lost} until here is lost.`];case"Standby":return r.value?[n.server(r.value.server)," is now the standby. It keeps a copy of every circle."]:["The standby was dismissed"];case"Handof\
fAborted":return["A handoff to ",n.server(r.server)," was given up. That server may have read a copy."]}}function Kb({kind:r,value:e}){let t=e?"only moderators":"every member";switch(r){case"ReadOnly":
return` let ${t} post`;case"SlowS":return e?` made members wait ${Je(e,"second")} between posts`:" turned slow mode off";case"NoCircles":return` let ${t} make circles`;case"Guarded":return` let ${e?"o\
nly the owner":"moderators"} set expiry and make large purges`;case"Heir":return e?" named the circle's heir":" named no heir";case"Closed":return e?" closed the group":" opened the group again"}}function Wb(r){
switch(r.kind){case"Name":return[" renamed this to ",ye(r.value)];case"Topic":return[" set the topic: ",ye(r.value)];case"History":return[r.value==="Full"?" opened history from here on to newcomers":"\
 closed history to newcomers"];case"RetentionS":return[r.value===null?" turned expiry off":` made messages expire after ${Je(r.value,"second")}`];case"KeysOpen":return[` let ${r.value?"every member":"\
only moderators"} set application keys`];case"Rule":return[Kb(r.value)];case"Key":return[r.value?" set the key ":" removed the key ",ye(r.name)]}}var K0=1e3,Cu=50,zb=80,Wc=class{constructor(e,t,n,s){this.member=e;this.context=t;this.readBefore=n;this.onRead=s;this.end=e.floor,this.root.addEventListener("scroll",()=>this.isAtEnd&&this.noteEnd()),
new ResizeObserver(()=>this.isFollowing&&this.scrollToEnd()).observe(this.root)}member;context;readBefore;onRead;top=B("div","top");list=B("ol","");root=B("div","timeline",this.top,this.list);rows=[];end;endPx=0;purgesWhileLoading=null;unreadFrom=null;firstNew=null;get isAtEnd(){
return this.root.scrollHeight-this.root.scrollTop-this.root.clientHeight<zb}get isFollowing(){return!!this.root.hidden||this.isAtEnd||this.root.scrollTop>=this.endPx}noteEnd(){this.endPx=this.root.scrollTop;
let e=this.rows.at(-1);e&&!this.root.hidden&&this.unreadFrom===null&&this.onRead(e.commit)}textAt(e){let t=this.rows.find(({commit:n,shown:s})=>n.position===e&&s.className==="message");return(t&&uc(t.
commit)?.text)??null}jumpTo(e){let[t,n]=[e[0],e.at(-1)];if(!(!t||!n||e.length<Cu||!this.isFollowing||this.purgesWhileLoading)){if(t.position>this.end)for(let{shown:s}of this.rows.splice(0))s.remove();
this.append(e,n.position+1n)}}async showUnread(e){this.unreadFrom=e;let t=()=>this.rows[0]?.commit.position??0n;for(let o=-1n;t()>e&&t()!==o&&this.rows.length<K0;)o=t(),this.purgesWhileLoading||await this.
loadOlder(o);let n=({commit:o})=>o.position>=e&&o.header.class==="Message",s=this.rows.find(o=>n(o)&&o.commit.entry?.author!==this.context.me);if([this.firstNew,this.unreadFrom]=[s&&t()<=e?s.commit.position:
null,null],this.divide(0,this.rows.length),!s||this.root.hidden)return this.scrollToEnd();s.shown.scrollIntoView({block:"start"}),this.endPx=Number.POSITIVE_INFINITY,this.isAtEnd&&this.scrollToEnd()}append(e,t){
let n=e.filter(({position:a})=>a>=this.end);t>this.end&&(this.end=t);let s=this.isFollowing,o=this.rowsOf(n);this.list.append(...o.map(({shown:a})=>a)),this.rows.push(...o);let i=n.filter(({header:a})=>a.
class==="Purge");if(this.withhold(i),this.purgesWhileLoading?.push(...i),s&&!this.purgesWhileLoading)for(let{shown:a}of this.rows.splice(0,Math.max(0,this.rows.length-K0)))a.remove();this.divide(0,1),
this.divide(Math.max(this.rows.length-o.length,0),this.rows.length),this.drawTop(),s?this.scrollToEnd():this.endPx=Number.POSITIVE_INFINITY}keepOnly(e){let t=n=>e.has(n);this.end=e.keptBefore(this.end);
for(let{commit:n,shown:s}of this.rows)t(n.position)||s.remove();this.rows=this.rows.filter(({commit:n})=>t(n.position)),this.drawTop()}scrollToEnd(){this.root.hidden||(this.root.scrollTop=this.root.scrollHeight,
this.noteEnd())}rowsOf(e){return e.map(t=>({commit:t,shown:q0(t,this.context)}))}divide(e,t){this.rows.slice(e,t).forEach(({commit:n,shown:s},o)=>{let[i,a]=[this.rows[e+o-1],_u(n)],c=!i||_u(i.commit)!==
a;s.querySelector(".day")?.remove();let f=n.position===this.firstNew,l=[f&&"New",c&&a].filter(Boolean).join(" \xB7 ");l&&s.prepend(B("div",f?"day new":"day",l));let u=!c&&!f&&[i.shown,s].every(({className:h})=>h===
"message");s.toggleAttribute("data-continues",u&&$0(i.commit,n))})}withhold(e){if(e.length!==0)for(let[t,n]of this.rows.entries()){let s=n.shown.className==="message"&&e.find(i=>Va(i,n.commit));if(!s)
continue;let o=Bu(n.commit,s.position);n.shown.replaceWith(o),n.shown=o,this.divide(t,t+2)}}async loadOlder(e){let t=[];this.purgesWhileLoading=t,this.drawTop();let n=await this.readBefore(e).catch(i=>st(
i)),s=this.root.scrollHeight-this.root.scrollTop,o=this.rowsOf(n??[]);this.list.prepend(...o.map(({shown:i})=>i)),this.rows.unshift(...o),this.divide(0,o.length+1),this.withhold(t),this.purgesWhileLoading=
null,this.drawTop(),this.root.scrollTop=this.root.scrollHeight-s,this.endPx=Number.POSITIVE_INFINITY}drawTop(){let{floor:e}=this.member,t=this.rows[0]?.commit.position??e,n=`${t} ${this.purgesWhileLoading!==
null}`;if(this.top.dataset.state===n)return;if(this.top.dataset.state=n,t>e){let i=ze("older",()=>this.loadOlder(t),`Load older (${Je(xe(t)-xe(e),"commit")} above your floor)`);i.disabled=this.purgesWhileLoading!==
null,this.top.replaceChildren(i);return}let s=xe(e),o=s===0n?"This is the start of the stream.":`The ${Je(s,"commit")} before it ${s===1n?"is":"are"} not yours to read.`;this.top.replaceChildren(B("p",
"floor",B("strong","",`Your floor is #${e}.`),` ${o}`))}};var Vb=20,Cs=class r{constructor(e,t,n,s){this.client=e;this.homeUrl=t;this.shown=s;r.current?.closed.abort(),r.current?.inbox?.close(),r.current=this;for(let{id:o,name:i}of Dr().filter(({id:a,end:c})=>!c&&
a!==s?.group.id)){let a=B("a","",B("span","unseen","Return to "),ye(i));this.links.set(o,Object.assign(a,{href:`#${o}`}))}n.replaceChildren(...[...this.links.values()].map(o=>B("li","",o)))}client;homeUrl;shown;static current;closed=new AbortController;links=new Map;groups=[];inbox;async start(){
let e=Dr().filter(({id:o})=>this.links.has(o));e.sort((o,i)=>(i.visitedMs??0)-(o.visitedMs??0));let n=(await Promise.allSettled(e.map(({id:o})=>Ur.open(this.client,o)))).flatMap(o=>o.status==="fulfill\
ed"?[o.value.keep()]:[]);this.groups=[...this.shown?[this.shown.group]:[],...n.slice(0,this.isMultiplexed?Vb:0)];let{signal:s}=this.closed;addEventListener("online",()=>this.restart(),{signal:s}),document.
addEventListener("visibilitychange",()=>this.restart(),{signal:s}),s.aborted||this.restart()}markRead(e){this.shown&&this.inbox?.markRead(this.shown.group.id,e)}get isMultiplexed(){let t=performance.getEntries().
some(({name:n,nextHopProtocol:s})=>n.startsWith(this.homeUrl)&&s==="http/1.1");return this.homeUrl.startsWith("https:")&&!t}async restart(){this.inbox?.sync().catch(()=>{}),this.inbox?.close(),this.inbox=
document.hidden||this.groups.length===0?void 0:this.client.inbox(this.groups);let[e,t]=[new Map,new Map];for await(let{group:n,stream:s,count:o}of this.inbox??[]){let i=(t.get(n)??0)-(e.get(s)??0)+(o??
0);t.set(n,i),e.set(s,o??0);let a=this.links.get(n);a?Sc(a,i):this.shown?.setUnread(s,o??0)}}};var Gb=100,zc=class{constructor(e,t,n,s){this.kept=e;this.checks=s;let[{group:o},i]=[e,t.keyring.public];this.group=o,this.people=new qc(o,c=>this.notices.show(c,this.people.label(c)," has replaced th\
eir key.")),this.actions=new Nc(o,c=>this.select(c)),this.selected=o.id,this.context={me:i,checks:s,people:this.people,serverOf:c=>o.chain?.tenures[c]?.server,retract:c=>this.pending.retract(c)},this.
composer=new Hc(o.id,(c,f)=>this.send(c,f)),this.liveness=new Pc(s,()=>n.register(t)),this.pending=new jc(o.outbox,{stream:c=>{let f=this.streams.get(c);return f&&{name:f.state.settings.name,timeline:f.
timeline}},setAwaited:c=>this.liveness.setAwaited(c)});let a=(c,f)=>{this.counts.set(c,f),this.draw(c)};this.unread=new Cs(t,n.home.web,Q("others"),{group:o,setUnread:a})}kept;checks;streams=new Map;people;notices=new Dc;group;context;actions;composer;pending;unread;counts=new Map;lastRead;liveness;selected;verifiedCommits=0;isBanned=!1;caughtUp=!1;async follow(e){
Q("hall").hidden=!1;let{open:t,lastTenure:n}=this.kept;e.snapshot.streams.some(({state:c})=>c.head.stream===t)&&this.select(t),this.composer.focus(),e.snapshot.refusals.some(c=>c&&c!=="AlreadyMember")&&
this.notices.show("invite","Part of this invite is no longer good.");let{chain:s}=this.group,o=s?.tenures.findLast(c=>c.copied!==null)?.copied;n&&o&&!s?.continues(n)&&this.notices.show("handoff",Lu(o));
let i=new Fc(this.group,this.people),a=new Uc(this.group,()=>this.kept.save());Q("notice").after(i.root,a.root),this.liveness.watch(e),await this.unread.start(),document.addEventListener("visibilitych\
ange",()=>{this.drawTitle(),!document.hidden&&this.streams.get(this.selected)?.timeline.isFollowing&&this.showUnread()});try{for await(let c of e)this.handle(c),this.liveness.handle(c),this.pending.saw(
"commits"in c?c.commits:[]),i.handle(c),c.kind==="Lost"&&a.draw(),this.kept.name=this.streams.get(this.group.id)?.state.settings.name??this.kept.name,this.kept.saveSoon(),await Ac()}finally{this.liveness.
end()}this.composer.close(),i.root.remove(),await this.kept.setEnd(this.isBanned?"banned":"out"),this.notices.show(this.group.id,this.isBanned?"You have been banned from this group.":"You are no longe\
r a member of this group.")}handle(e){let{checks:t,group:n}=this;switch(e.kind){case"Snapshot":n.chain&&t.showChain(n.chain,n),t.showSnapshot(e.snapshot);for(let s of e.snapshot.streams)this.open(s);for(let s of this.
streams.keys())this.draw(s);for(let s of e.snapshot.disputed)this.notices.show(s,"A circle is left out: a former server showed you another history of it.");break;case"Commits":this.add(e),this.draw(e.
stream);break;case"CaughtUp":if(this.caughtUp)break;this.caughtUp=!0,this.showUnread(),this.pending.start();break;case"Newest":this.streams.get(e.stream)?.timeline.jumpTo(e.commits);break;case"StreamR\
emoved":this.close(e.stream);break;case"Handoff":t.showChain(e.chain,n),this.notices.show("handoff",...D0(e.chain,t));break}}open({state:e,member:t,numbering:n}){let s=e.head.stream,o={...t,floor:n.position(
t.floor),joined:n.position(t.joined)},i=this.streams.get(s),a=i!==void 0&&i.numbering.parting(n)!==null;if(s===this.group.id&&(this.people.holdTo(e.edits),a&&this.people.refresh(),this.people.setRow(this.
context.me,t)),i?.timeline.member.joined===o.joined){this.setState(i,e),a&&i.timeline.keepOnly(n),this.streams.set(s,{...i,numbering:n});return}i?.timeline.root.remove(),this.notices.drop(s),s===this.
selected&&jr();let c=async h=>{let{page:d}=await this.group.read(s,{kind:"MessagesBefore",start:0n,end:h,count:Gb});return this.noteVerified(d),d.filter((m,g)=>g===0||!m.isSkippable)},f=new Wc(o,this.
context,c,h=>this.markRead(h));f.root.hidden=s!==this.selected,Q("timelines").append(f.root);let l=new $c(this.group,s,this.people,()=>this.drawMembers()),u=i?.button??new Kc(s===this.group.id?"wide":
"circle",()=>this.select(s));i||Q("streams").append(u.root),this.streams.set(s,{timeline:f,roster:l,button:u,numbering:n,state:e}),s===this.selected&&l.load(e),this.drawMembers()}close(e){let t=this.streams.
get(e);t&&(t.timeline.root.remove(),t.button.root.remove(),this.streams.delete(e),this.notices.show(e,"You are no longer in ",ye(t.state.settings.name),"."),this.drawMembers())}setState(e,t){let n=e.state.
members!==t.members,s=e.state.settings.rules!==t.settings.rules;e.state=t,s&&this.drawActions(),n&&t.head.stream===this.selected&&this.drawMembers(),[this.group.id,this.selected].includes(t.head.stream)&&
e.roster.follow(t)}add({stream:e,state:t,end:n,...s}){let o=this.streams.get(e);if(!o)return;let i=[...s.commits,...s.notices].sort((a,c)=>Number(a.index-c.index));if(this.setState(o,t),this.noteVerified(
i),e===this.group.id){this.people.holdTo(t.edits),this.people.notePurges(i);let a=i.at(-1)?.entry?.content;this.isBanned=a?.kind==="Ban"&&a.user===this.context.me}o.timeline.append(i,n),document.hidden&&
this.caughtUp&&i.some(({header:a})=>a.class==="Message")&&this.drawTitle(!0)}drawTitle(e=document.hidden&&document.title.startsWith("\u25CF")){let t=this.streams.get(this.selected)?.state.settings.name;
t!==void 0&&(document.title=`${e?"\u25CF ":""}${Vt(t)} \xB7 Guildhall`)}showUnread(){let e=this.streams.get(this.selected)?.timeline,t=this.group.markers.find(({stream:n})=>this.selected.startsWith(n))?.
next??0n;e?.showUnread(t>e.member.joined?t:e.member.joined+1n)}markRead(e){!this.caughtUp||document.hidden||e===this.lastRead||(this.lastRead=e,this.unread.markRead(e),this.kept.saveSoon())}noteVerified(e){
this.verifiedCommits+=e.length,this.checks.set("history","passed",`${Je(this.verifiedCommits,"commit")} and their authors`)}select(e){this.selected=e,this.kept.setOpen(e),this.liveness.isFollowing&&jr(),
this.composer.show(e);for(let[n,{timeline:s}]of this.streams)s.root.hidden=n!==e;let t=this.streams.get(e);this.showUnread(),t?.roster.load(t.state),this.drawMembers();for(let n of this.streams.keys())
this.draw(n)}drawMembers(){let e=this.streams.get(this.selected);Q("members").replaceChildren(...e?.roster.rows(e.state.members)??[]),this.people.draw(),this.drawActions()}drawActions(){let e=t=>{let n=this.
streams.get(t);return n&&{id:t,settings:n.state.settings,role:n.roster.roleOf(this.context.me)??n.timeline.member.role}};this.actions.draw(e(this.group.id),e(this.selected))}draw(e){let t=this.streams.
get(e);if(!t)return;let{state:n}=t,o=e===this.selected&&this.lastRead?.stream===e&&t.timeline.isFollowing?0:this.counts.get(e)??0;if(t.button.draw(n.settings.name,o,e===this.selected),e===this.selected){
let{name:i,topic:a}=n.settings;this.drawTitle(),Q("title").replaceChildren(ye(i)),Q("topic").replaceChildren(...a?[ye(a)]:[]),Q("subtitle").replaceChildren(`${this.selected===this.group.id?"Group":"Ci\
rcle"} of ${Je(n.members,"member")}`,...a?[" \xB7 ",ye(a)]:[])}}send(e,t){if(!this.streams.get(e))throw new Z("NoAccess");this.liveness.checkHistory(),this.pending.send(e,t)}};var Vc=class{constructor(e){this.account=e;Q("restore").addEventListener("click",()=>this.restore()),this.remind()}account;get host(){return new URL(this.account.home.web).host}remind(){let[e,t]=[_t().
certificate!==null,Bc()!==void 0],n=e?"Clearing this browser's data would lose your groups.":"You have no recovery phrase. A lost key is lost for good, and a thief could lock you out.",s=ze("link",()=>this.
open(),e?"Save your recovery phrase":"Add a recovery phrase");Q("reminder").replaceChildren(...e&&!t?[]:[Ls(n," ",s)])}open(){let e=Bc();e?this.showWords(e):_t().certificate?this.replace():this.add()}add(){
Bt("Add a recovery phrase",["Twelve words will bring you back to your groups on any device, and shut a stolen one out."],"Make the phrase",async()=>{await this.account.addPhrase().finally(()=>this.remind()),
this.open()})}showWords(e){let t=B("ol","",...e.split(" ").map(s=>B("li","",s)));t.translate=!1;let n=`Write these words down in their order, with ${this.host}. Whoever has them is you.`;Bt("Your reco\
very phrase",[n,t],"I have written them down",async()=>this.confirm())}confirm(){let t=["Type the words from your copy. This browser then forgets them.",ze("link",()=>this.open(),"Show the words again")];
this.show("Check your copy",t,"Check",async n=>{await this.account.confirmSaved(n)})}replace(){let e="If a device of yours is lost or stolen, this shuts every other device out of your groups, and ends\
 your invites.",t=ze("link",()=>this.restore(),"Replaced it on another device? Restore this one");this.show("Replace your key",[e,t],"Replace my key",async n=>{await this.account.replaceKey(n),location.
reload()})}restore(){let e=`If ${this.host} is your home, the phrase brings back your key and your groups.`;this.show("Restore from your phrase",[e],"Restore",async t=>{await this.account.restore(t),location.
reload()})}show(e,t,n,s){let o={rows:3,required:!0,spellcheck:!1,autocomplete:"off",autocapitalize:"off"},i=Object.assign(B("textarea",""),o);Bt(e,[...t,$r("Recovery phrase",i)],n,()=>s(i.value).finally(
()=>this.remind()))}};function Nu(r,e,t){let[n,s]=[_t().public,Po()||"You"],o=B("strong","",ye(s));o.dataset.key=n;let i=B("small","",Pr(n)," on ",ye(r.name));Q("me").replaceChildren(Ec(n,s),B("span","",o,i)),Q("me").hidden=
!1,Q("me").onclick=()=>{if(!t)return e.open();let a=Is(Object.assign(B("input",""),{value:o.textContent})),c=[$r("Your name in this group",a),ze("link",()=>e.open(),"Your key")];Bt("Your account",c,"S\
ave",async()=>{a.value.trim()!==o.textContent&&await t.setName(a.value.trim()),Tc(a.value.trim()),o.replaceChildren(ye(a.value.trim()))})}}var W0={mode:"Messages",screen:Cu,newestFirst:!0},Sr=new Oc;async function Xb(){let r=await fetch("v1/server").catch(()=>null);if(r?.status===404)throw new Error("this copy of the page names no home: \
it lacks the file v1/server");let e=r?.ok&&await r.json().catch(()=>null);if(!e)throw new se([]);return{...e,web:e.web??new URL(".",location.href).href}}async function V0(r,e,t,n){let s=r.client(Po()),
o=await Ur.open(s,t,n),{group:i}=o;i.clearCursors(),Sr.set("invite","passed",Pr(t),n?" from your invite":" from your last visit");let a=async()=>(Sr.set("chain","running","Asking your home"),await r.registerUnlessSilent(
s).catch(async f=>{if(!Tu(f)||!await Yb(r,s))throw f}),Sr.set("snapshot","running",n?"Joining":"Resuming"),(n?i.join(n,W0):i.resume(W0)).finally(()=>i.chain&&Sr.showChain(i.chain,i)));try{let c=await Gt(
a,f=>st(f instanceof At?f:"this group cannot be reached. The page keeps trying"));jr(),_0(),o.name=c.snapshot.streams[0]?.state.settings.name,await o.setEnd(null),r.list(s,i).catch(()=>{}),history.replaceState(
null,"",`#${t}`),Q("welcome").hidden=!0,Nu(r.home,e,i),await new zc(o,s,r,Sr).follow(c)}catch(c){throw c instanceof Ne&&await o.save(),n||!(c instanceof Z&&c.refusal==="NoAccess")?c:o.end==="banned"?new Z(
"Banned"):(await o.setEnd("out"),c)}}function Yb(r,e){let t=Object.assign(B("input",""),{required:!0,autocomplete:"off",autocapitalize:"off",spellcheck:!1}),n=B("div","",ye(r.home.name)," takes new us\
ers only with a token from its operator.");return Bt("You need a token",[n,$r("Registration token",t)],"Register",()=>r.register(e,t.value.trim()))}function G0(r){Sr.failRunning(),Q("hall").hidden||Sr.
set("tail","failed","Stopped"),st(r)}function z0(r,e,t){let n=Q("invite"),s=Is(Q("name")),o=Q("join-button");Q("welcome").hidden=!1,s.value=Po();let i=Dr().filter(({end:f})=>!f);new Cs(r.client(),r.home.
web,Q("groups")).start(),i.length>0&&(Q("greeting").textContent="Welcome back"),Q("join").addEventListener("submit",async f=>{f.preventDefault(),jr(),o.disabled=!0;try{let l=tn(n.value);Tc(s.value.trim()),
await V0(r,e,l.group,l)}catch(l){Q("invite-field").hidden=!1,G0(l)}o.disabled=!1});let a=()=>{s.disabled=i.some(({id:f})=>f===Zb(n.value)),Q("name-field").hidden=s.disabled};if(n.addEventListener("inp\
ut",a),!t)return;if(/^[0-9a-f]{64}$/.test(t))throw new Error("this browser does not know that group. Restore from your phrase, or join by an invite");Sr.set("invite","running");let c=tn(t);Sr.set("inv\
ite","passed",Pr(c.group)," from your invite"),n.value=t,a(),Q("invite-field").hidden=!0,Q("greeting").textContent=s.disabled?"You are in this group already":"You are invited",(s.disabled?o:s).focus()}
function Zb(r){try{return tn(r).group}catch{return null}}function Jb(){return location.hash.slice(1).replace(/%([0-9a-f]{2})/gi,(r,e)=>String.fromCharCode(Number.parseInt(e,16)))}async function Qb(){if(top!==
self)throw new Error("this page does not run inside another");addEventListener("hashchange",()=>location.reload()),addEventListener("unhandledrejection",({reason:n})=>st(n)),v0(),N0();let r=new _c(await Gt(
Xb,()=>st("this site cannot be reached. The page keeps trying")));jr();let[e,t]=[new Vc(r),Jb()];if(Nu(r.home,e),!Rc(t))return z0(r,e,t);try{await V0(r,e,t,null)}catch(n){if(!(n instanceof Z&&Q("hall").
hidden))throw n;Sr.set("snapshot","waiting","Refused"),st(n),z0(r,e,"")}}Qb().catch(G0);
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
